# Unfinished fixes

## Ideas that nobody has run

| For | Idea |
| --- | --- |
| A very late `Reserve` | Refuse a `made_at` from before the dead minute. The Go client and Rx would have to stop sending such dates. |
