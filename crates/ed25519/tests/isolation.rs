//! Code compiled for AVX-512 must not be reused by the rest of a program.
//!
//! This can fail only on an old processor. `tools/check-portable.sh` runs it on an emulated one.

use std::collections::HashMap;
use std::hint::black_box;

use tidewater_ed25519::verify_each;

/// `ed25519-simd` has a map of this very type, and the compiler likes to share such code between crates.
#[test]
fn collections_that_the_fast_verifier_also_uses_can_grow() {
    assert!(verify_each(&[]).is_empty());
    let (mut map, mut list) = (HashMap::<[u8; 32], usize>::new(), Vec::<usize>::new());
    for byte in 0..100 {
        map.insert(black_box([byte; 32]), list.len());
        list.push(map.len());
    }
    assert_eq!(list.last(), Some(&100));
}
