# 262. Errors and `--help` printed whole secret keys

**How it showed.** A key file with a comment in it as `--config`, a key in quotes as any JSON file, or the key itself in `TIDEWATER_KEY` or a config, was printed. It was found by a model that tested anchors and keys, and wrote none of that code.

**The cause.** Each option and each parser had to remember to hide secrets.

**The fix.** `secrets.rs` is told of every argument, variable and config, and all that goes to stderr passes its filter. What a parser quotes of a file loses every long word. No help shows a variable's value.

**What else was tried or weighed.** To hide all runs of 64 hex digits would hide ids and hashes, which messages need. The first filter spared a word whose folder existed, as a path. The test then found 158 leaks, for `devnet --dir KEY` had made that folder. The filter now looks at the text alone.

**The test.** `no_argument_or_variable_shows_a_key` and `no_file_shows_a_key` fail without it. They take the commands, options and variables from `--help`, so new ones are covered.

**The cost.** A file whose whole name looks like a key is not named in errors. A key that is given as a transfer's id or a trusted hash cannot be told from one, and may be shown as such.

**Attacked.** Another model had a webhook's secret printed, with `whsec_` or of 24 bytes, and parts of a URL after a comma or with letters that JSON escapes. The tests have those now. A long path with many capitals and no dot is hidden too.

**In Python too.** A model that tested the clients, and wrote none of them, gave a key as the path of `Key.from_file`, and among the addresses of `watch`. Both errors quoted it. The first now hides such a path, and the second names the address by its index. `test_no_error_shows_a_key_…` fails without that.
