"""The judge's rules for changes of committee: D91 to D95."""

from typing import Any

from epochs import epoch_of
from formats import is_in_history, root
from judge import Judge
from record import NEVER, S


def decide(j: Judge) -> None:
    if j.r.run.get("committees"):
        as_approved(j)
        newcomers_and_leavers(j)
    if j.r.run.get("committees") or len(j.r.epochs) > 1:
        all_agree(j)
        history(j)


def as_approved(j: Judge) -> None:
    r = j.r
    wanted = [{index: stake for index, stake in enumerate(stakes) if stake} for stakes in r.run["committees"]]
    made = [epoch.stakes() for epoch in r.epochs[1:]]
    j.case("D91", made == wanted[: len(made)], f"the committees are {made}, and the operators approved {wanted}")
    j.case("D92", epoch_of(j.slots[-1]) >= len(wanted), f"only {epoch_of(j.slots[-1])} of {len(wanted)} changes took effect")
    for epoch, slot_ms in zip(r.epochs[1:], r.run["settings"].get("slot_changes_ms", []), strict=False):
        j.case("D620", epoch.settings.get("slot_ms") == slot_ms, f"the epoch from height {epoch.first_height} does not have slots of {slot_ms} ms")


def all_agree(j: Judge) -> None:
    r = j.r
    for height, slot in enumerate(j.slots):
        j.case("D91", r.epoch_at_height(height) == epoch_of(slot), f"block {height} is in epoch {epoch_of(slot)}")
    changes: dict[int, Any] = {}
    for q in (q for q in j.requests if q["status"] == 200):
        node, at, body = q["validator"], q["at_us"], q["body"]
        if q["path"].startswith("/v1/epochs"):
            for change in (proof["change"] for proof in body["proofs"]):
                j.answer("D91", node, at, changes.setdefault(change["epoch"], change) == change, f"a rival change to epoch {change['epoch']}")
        elif q["path"] == "/v1/status":
            j.answer("D91", node, at, body["epoch"] == r.epoch_at_height(body["height"]), f"epoch {body['epoch']} at height {body['height']}")


def blocks_before(j: Judge, proof: dict[str, Any]) -> int | None:
    """How many blocks come before the one that announces a change. None if that was made after the record's end."""
    ((kind, block),) = proof["block"].items()
    header = block["header"]
    if kind == "reconfiguration":
        return int(header["height"]) - 1 if header["height"] <= j.tip + 1 else None
    return next((it["height"] - 1 for it, _ in j.r.blocks if it["register"] == header["register"]), None)


def history(j: Judge) -> None:
    answers = [q for q in j.requests if q["status"] == 200 and isinstance(q["body"], dict)]
    proofs = {proof["change"]["epoch"]: proof for q in answers if q["path"].startswith("/v1/epochs") for proof in q["body"]["proofs"]}
    roots = {epoch: proof["change"]["history"] for epoch, proof in proofs.items() if proof["change"].get("history")}
    for epoch, proof in proofs.items():
        is_due = j.r.epochs[epoch - 1].settings.get("protocol", j.g.protocol) >= 3
        j.case("D91 D455", (epoch in roots) == is_due, f"the change to epoch {epoch} has {'no' if is_due else 'a'} root of history")
        if epoch in roots and (blocks := blocks_before(j, proof)) is not None:
            true = {"blocks": blocks, "root": root([bytes.fromhex(block) for block in j.hashes[1 : blocks + 1]]).hex()}
            j.case("D91 D455", roots[epoch] == true, f"the change to epoch {epoch} has {roots[epoch]} for the history {true}")
    for q in answers:
        proof = q["body"].get("proof") or q["body"].get("receipt", {}).get("block")
        if proof and "history" in proof.get("finality", {}):
            j.answer("D91", q["validator"], q["at_us"], is_in_history(proof, j.g.block_hash, roots), f"{q['path']} has a false path of history")


def newcomers_and_leavers(j: Judge) -> None:
    r = j.r
    for old, new, began in zip(r.epochs, r.epochs[1:], r.boundaries, strict=False):
        for node in new.stakes().keys() - old.stakes().keys():
            ready = (q["at_us"] for q in j.statuses[node] if q["at_us"] > began and q["body"]["phase"] == "voting" and q["body"]["serving"])
            if r.ran(node, began + 1, began + 3 * S) and not r.restarts[node] and r.calm(began - 3 * S, began + 3 * S) == 6:
                took = (next(ready, r.end) - began) / S
                j.case("D93", took <= 2, f"newcomer {node} did not vote and serve until {took:.1f} s after {r.clock(began)}", took)
        for node in old.stakes().keys() - new.stakes().keys():
            # The lab switches it off as soon as it says so, which the side client may miss.
            took = r.calm(began, next((line["at_us"] for line in r.lines["release"] if line["validator"] == node), NEVER), also=r.stopped[node])
            j.case("D95", took < 30, f"leaver {node} was not released for {took:.1f} s of calm after {r.clock(began)}", took)
