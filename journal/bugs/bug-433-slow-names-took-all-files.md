# 433. A start among 1,200 slow names ran out of files

**Found** by a model that tried failures from public reports on real processes, and wrote none of the code.

**How it showed.** With a silent name server and the usual soft limit of 1,024, a first start had about 1,010 threads, and ended with "Too many open files".

**The cause.** Each name had a thread and a socket at once, and the limit was raised only when the API started.

**The fix.** The limit is raised before the first lookup. Every lookup, at a start or later, goes through one queue. At most 512 run, or an eighth of the limit on files if that is less.

**The price.** Over 512 silent names delay the others by one timeout of the resolver for each 512, where they delayed nobody. A lower bound would make that cheaper for Byzantine keys.

**The test** is `a_silent_name_server_holds_a_bounded_number_of_threads_…`. Before, all 600 lookups ran at once.
