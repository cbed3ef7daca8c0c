# 76. HTTP/2 got round the proxy's limit on connections

**How it showed.** An independent tester of the clients opened 10 connections to the shipped proxy from one address, and had it open 1,000 to the validator. The limit is 128. The validator still served others.

**The cause.** The config did not offer HTTP/2, but HAProxy speaks it all the same to a client that begins it, with 100 streams to a connection.

**The fix.** `option disable-h2-upgrade`. It costs nothing. Operators must copy the line into their own config.

**The test.** `test_nor_is_http_2_when_a_client_begins_it_unasked`, in `tools/check_proxy.py`, failed before.
