# Reading a large topology cheaply

**Problem.** `check` took 50 times its file, and a crafted file 5 GiB. The YAML library has no public stream of events, and each node of its tree takes 170 bytes.
Its scanner also holds every token of a bracket that might be a key, at 1.1 KB a value, as version 4 lacks the rule that a key ends after 1,024 characters.

| Option | Why not, or the result |
| --- | --- |
| Version 3 of the library | It keeps the tree, and its errors name the wrong line. |
| Reaching the library's internal parser through a nested module | It breaks `go mod tidy` for whoever imports the client. |
| A lower limit on values | It refuses valid networks that the release takes. |
| Measuring the heap while reading | Such a limit cannot be stated, and differs from run to run. |
| **Cutting the file between the entries of its lists, into a tree of 32-byte nodes** | Kept. |

The cuts are found without parsing, so the question was whether a wrong one can change what is read. It cannot: it leaves a quote or a bracket open, or continues what is no list.
Comments are the exception, as `# {id: a}, {id: b}` has a place that looks right, so they are removed first. A test alters 12,000 files at random, and compares reading each whole and at every cut.
A file of up to 200,000 values is not cut at all. Aliases are looked up by the tree's builder, since an anchor may be in an earlier piece.

Peak resident memory, one run each:

| Input | Before | After |
| --- | --- | --- |
| A mesh of 400 edges, 4.5 MiB, in JSON and in YAML | 237 and 233 MiB | 109 and 95 MiB |
| A mesh of 810, 19 MiB, in JSON and in YAML | 893 MiB in JSON | 365 and 322 MiB |
| 4.4 million values in one bracketed entry | 5 GiB | 43 MiB, refused in 0.3 s |
| The worst of 17 crafted files: 22 such entries, each just within the limit | | 564 MiB, 12 s |

About half of what is left is garbage that awaits collection. Trying crafted files found four more costs that no count of values bounded: comments, a `%TAG` prefix that is copied into every value,
one huge text that is aliased millions of times, and chains of merges, which are quadratic. The search for an error's line took 850 MiB for a file of blank lines.

What was given up: in YAML one edge may have at most 200,000 values, which is 10,000 paths of 18 links. JSON has no such limit.
