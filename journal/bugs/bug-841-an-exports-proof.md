# 841. Nothing could check the proof that `export` wrote

`export --proof` wrote a bare `FinalityProof`, of which `verify` said that it "holds neither a receipt nor another proof". Its test only read a field. A model that tested the succession, and wrote none of it, tried the command.

**The fix** writes it as the API does a block without its transfers. The test now runs `verify`.
