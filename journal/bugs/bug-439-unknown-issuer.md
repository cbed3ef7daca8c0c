# 439. A refused certificate named no cause

**Found** on `0d26b7ed` by a model that tried other projects' bug reports on this one, and wrote none of its code.

**How it showed.** A mistyped `SSL_CERT_FILE`, or a public node beside a private authority, gave only "UnknownIssuer".

**The cause.** The variable replaces the system's authorities, and the errors of reading it were dropped.

**The fix.** The error says that, how many authorities the file gave, and why it could not be read.

**Not chosen.** To add the system's authorities would widen the trust of anyone who names a file in order to narrow it.

**The test** is `a_refused_certificate_comes_with_…`.
