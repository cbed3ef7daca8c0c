# 276. A URL's password was printed

**How it showed.** `restore --from` quoted a URL that it could not read, and the argument parser quoted any that it did not expect. A key in a host's name was shown everywhere. It was found by a model that tested the operator's tools, and wrote none of them.

**The cause.** Only some options had the parser that hides a URL.

**The fix.** The filter of [bug 262](bug-262-keys-printed.md) hides every URL with a secret that the user gave. Both clients show `...` for a part of a host's name that looks random.

**The test.** `no_argument_or_variable_shows_a_password` fails without it. So does TypeScript's test of a key in a host's name, which `location.rs` has too.

**The cost.** A random name that is no secret, such as a cloud balancer's, is hidden too. A key of under 16 letters in a host's name is still shown.
