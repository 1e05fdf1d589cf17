# Unfinished fixes

## Ideas that nobody has run

| For | Idea |
| --- | --- |
| A flood of Releases and a restart | Log the filter with its count of set bits, so that a partial one fails safe. |
| A very late `Reserve` | Refuse a `made_at` from before the dead minute. The Go client and Rx would have to stop sending such dates. |
