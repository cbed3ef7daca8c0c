//! What the checker should report, and lets pass. The README lists these.

use serde_json::json;

use crate::breaks;
use crate::run::AUDIT_MS;

#[test]
#[should_panic(expected = "rebuildable")]
fn a_validator_is_not_excused_for_being_busy_without_end() {
    breaks(&["rebuildable"], |run| {
        for second in 0..60 {
            run.ask(AUDIT_MS + 1_000 * second, 2, "/v1/blocks/3", json!({"code": "busy"}));
        }
    });
}
