# A resumed payout missed a payment by hand that an earlier run had read past

**Who found it.** A model that tested equal payments and payouts, and wrote none of that code.

**How it showed.** A payout lacked funds. While it waited for its period's end, the urgent line was paid by hand. The account was filled, and the same command paid that line again, with status 0.

**Cause.** A first run looks only for its own transfers, and saves how far it has come. The resumed run, which [must stop at an equal payment](bug-448-restored-was-ignored.md), went on from there.

**Fix.** A journal keeps a second height, which only a search for equal payments raises. It is the field in which 0.2.0 kept the height below which no equal payment counts, so the format is unchanged.

**Test.** `a_resumed_payout_stops_at_a_payment_by_hand_that_…` failed. `a_search_for_payments_by_hand_goes_on_…` fails if that height is not used.

**Cost.** The first resumed run reads the blocks since the id was made, where it read those since the last period. `--restored no` spares that.
