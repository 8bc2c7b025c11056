//! A shard serves only its own slots, whatever map a coordinator has.

use tallyport_model::{GroupId, SlotMap};

use crate::{
    harness::{Harness, TRANSFER},
    script::SHARDS,
};

#[test]
fn a_shard_neither_reads_nor_writes_a_key_outside_its_range() {
    let slots = SlotMap::even(SHARDS);
    let range = |shard| slots.range(GroupId(shard)).unwrap();
    let mut harness = Harness::new();
    harness.shard('b').leader.set_range(range(2));
    let asked = ["GET b", "SET b 99", TRANSFER].map(|line| harness.send(line));
    harness.pass(3000);
    for ticket in asked {
        let answer = harness.answer(ticket);
        assert!(["Unavailable", "Unknown", "Overloaded"].contains(&&*answer), "{answer}");
    }

    harness.shard('b').leader.set_range(range(1));
    harness.pass(3000);
    assert_eq!(harness.run("GET a, GET b"), "10 10");
}
