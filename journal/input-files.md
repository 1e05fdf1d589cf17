# Reading topologies and traces

**YAML library.** The first version used go.yaml.in/yaml/v3. Tests showed that it refuses JSON's `\/`, which some writers
put in `Gbit\/s`, and that it placed a tab error one line early. Version 4 gets both right and gives positions as values,
so no error text is parsed.

**CSV speed.** `encoding/csv` with a short cut for plain decimals reads 1.9 to 2.4 million rows a second on a busy machine,
and 58% of that time is in the library. A splitter of our own was not built: this is already about eight times the fastest
replay, and quoting is where readers go wrong. The short cut's own gain was within the machine's noise in wall time; in
the profile, parsing numbers went from about a third of the reader's time to 6%.

**Silent misreads found by trying altered files.**

- With `#` as the comment mark, a row whose first cell was a spreadsheet's `#N/A` was dropped without a word.
- An edge whose `region` was forgotten got a default region of its own, with a steward and backups to match.
- Removing all spaces from a duration made `1 30m` into 130 minutes.

**Decimal commas.** In a file separated by semicolons, `1,250` has two meanings. Learning the mark row by row refused
ordinary files whose first number happened to have three decimals, and made a row's meaning depend on which rows had been
read before. The reader now looks through the first 16 KiB once, for a number that has only one meaning.
