# 440. Among very many validators, strangers got no socket of their own

**Found** on `0d26b7ed` by a model that tried other projects' bug reports on this one, and wrote none of its code.

**How it showed.** Among over 1,650 validators, on a kernel before 6.8, a flood by strangers stayed on the validators' socket, and nothing said so.

**The cause.** The filter that steers datagrams did not fit `net.core.optmem_max`, and the error was dropped.

**The fix.** One warning names the setting, and the package raises it.

**The test** is `a_filter_that_the_kernel_refuses_is_reported`.
