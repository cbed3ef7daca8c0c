# 366. TypeScript's retries shut a merchant out of the proxy

**Who found it.** A model that tested the path of a payment, and wrote none of it.

**How it showed.** Sixty payments waited behind the shipped proxy while its node was paused for 30 s. After that no request got through until they had timed out, and one was paid.

**Cause.** Repeats of silent requests passed the limit on connections. Each call then tried a rejected connection twelve times a second, and the proxy counts those too.

**Fix.** The limit that Rust has had since [bug 285](bug-285-retries-shut-out.md): an origin may cost 60 connections in vain, and then 20 a second. Beyond that a request fails unsent, unless the origin has answered within three seconds.

**Test.** "payments that a proxy rejects stay within its limit on connections".

**Cost.** A payment can be up to 3 s later after an outage.
