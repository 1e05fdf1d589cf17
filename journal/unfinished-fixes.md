# Unfinished fixes

## Ideas that nobody has run

| For | Idea |
| --- | --- |
| A flood of Releases and a restart | Log the filter with its count of set bits, so that a partial one fails safe. |
| A Go client's only session after a freeze | Bound its hold by the wall clock when the lag is well under a ttl. |
| A very late `Reserve` | Refuse a `made_at` from before the dead minute. The Go client and Rx would have to stop sending such dates. |
