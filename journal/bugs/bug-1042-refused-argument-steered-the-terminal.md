# A refused argument handed a stranger's escape codes to the terminal

**Who found it.** A model that tested 0.4.0 as its users would, and wrote none of it.

**How it showed.** A scanned request with escape sequences was refused, and quoted as it was. It cleared the screen and set the clipboard.

**Cause.** Our own errors quote nothing, but the argument parser quotes every value that it refuses, and strips nothing on a terminal.

**Fix.** If any argument or variable has an unprintable character, the parser's error is printed without colours, and escaped. Secrets are hidden first, for an escaped one would no longer be recognized.

**Cost.** None.

**Test.** `a_refused_argument_cannot_steer_a_terminal_or_begin_a_line`.
