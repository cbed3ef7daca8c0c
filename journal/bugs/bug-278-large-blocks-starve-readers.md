# 278. Readers of a large block starved each other

**Who found it.** A model that tested the path of a transfer, and wrote none of the code.

**How it showed.** Forty clients followed the blocks, and one block took 19 MB. In 60 s nobody got a byte of it.

**The cause.** Each reserved 12 MiB, and had to enlarge that at once or not at all. Those who waited took all the room that came free.

**The fix.** A reservation grows with the chain's block limit, and to the size of any answer that has outgrown it, such as one with a long proof.

**The test.** `forty_readers_of_a_block_that_outgrows_its_reservation_all_get_it_at_their_second_try` fails without it.

**The cost.** With the largest blocks, about four answers are prepared at once, where sixteen were. Only two are read at once anyway.

**Other ways, and wrong guesses.** Never to refuse an answer that is written would let 256 MiB grow to 800.
