# 308. The clients differed in small ways

**How it showed.** They disagreed on three references. Python refused a transfer with a byte-order mark, and could not pickle a receipt. A PEM file from Windows was refused, and no request had a `User-Agent`. Two models that tested the clients, and wrote none of them, found these.

**The cause.** Rust's hex parser takes `0x`, and TypeScript refused any mark at the start where Rust refuses those that extend a letter. The rest was never written.

**The fix.** Rust refuses `0x`, and TypeScript follows Rust's rule on marks. The rest is added.

**The test.** The vectors' `references`, `test_values_pass_between_processes_and_through_an_editor` and `a_public_key_in_pem_is_read_as_windows_saves_it`. The client's fake validator demands a `User-Agent`. Only TypeScript's test of references was seen to fail for its reason.

**The cost.** A reference of `0x` and 32 digits must lose its prefix.
