# Blank lines were proved as transactions, and a huge file was read whole

**How it showed.** With `--format hex`, twelve transactions and two blank lines made a batch of 14. A file of two newlines was charged for. `lines` did the same, and also
took a byte order mark and each CR as data. A file of 3 GB took 46 s and 6.3 GB to be refused.

**Fix.** Both text formats skip blank lines and a byte order mark, and take CRLF as a line's end. UTF-16 is refused by name.

| a CR in `lines` | |
|---|---|
| Always data | A file saved on Windows is another batch |
| Always dropped before an LF | A binary transaction that ends in that byte changes in silence |
| **Dropped if every line ends in CRLF, and otherwise refused** | The message names the line, and `raw-lines`, which keeps every byte |

Spaces and Unicode forms within a line stay data, since a transaction is opaque. A proof from release 0.1.0 may cover blank lines, and its saved `verify`
command must keep working. So after a failure `verify` tries the earlier reading, and warns if that one passes.

`submit` asks for the network's limit once a file is over 1 MiB, and reads at most three times that limit. In a debug build the file of 3 GB is refused in 0.02 s.
Twelve transactions take 0.35 s, and 100,000 in 31 MB of hexadecimal take 5.1 s.

**Test.** `the_same_transactions_are_the_same_batch_in_every_format_and_from_every_editor`, `a_file_of_blank_lines_is_no_batch`,
`blank_lines_are_no_transactions_unless_an_earlier_release_had_them_proved`, `an_endless_file_is_refused_as_too_large`.
