//! A retry need not wait for an intent with which it shares a key, so it can make the same write beside that.

use tallyport_model::{
    collections::{List, OrderedKind, list::ListStep},
    step::{Op, Step},
};

use super::{Replica, unproved};
use crate::{
    harness::{Harness, Kind::*},
    ordered_kinds::{run, send, steps},
    script::key,
};

#[test]
fn an_append_is_not_denied_if_another_has_been_made_beside_it() {
    let mut harness = Harness::new();
    let append = || steps("b1", [List::op(&ListStep::Append("sale".into()))]);
    run(&mut harness, append());
    let survivor = Replica::of(&mut harness, 'a');
    let add = Op::Add { field: None, amount: 1 };
    let anchor = Step { key: key("a"), op: add, position: 2, answered: false };
    harness.delay(Decide);
    send(&mut harness, [append(), vec![anchor]].concat());
    let decide = harness.intercept(Decide);
    assert_eq!(unproved(&Replica::of(&mut harness, 'b').audit(&mut harness, &[survivor])), [[]]);

    run(&mut harness, append());
    let whole = Replica::of(&mut harness, 'b');
    for replica in [whole, Replica { first: whole.end, ..whole }] {
        assert_eq!(unproved(&replica.audit(&mut harness, &[survivor])), [[0]]);
    }
    harness.deliver(&decide);
}

#[test]
fn the_write_of_a_delegated_string_is_not_denied_if_another_may_have_been_made_beside_it() {
    let mut harness = Harness::new();
    crate::hot::heat_up(&mut harness);
    let holder = harness.prepare("SET c 1, SET b 10");
    let tickets = [2, 3].map(|value| harness.send(&format!("SET c {value}, SET b {value}")));
    harness.delay(Prepared);
    assert_eq!(harness.decide(&holder), "ok");
    let prepared = harness.intercept(Prepared);
    assert_eq!(prepared.len(), 2);
    harness.deliver(&prepared[..1]);
    harness.pass(20);

    let (survivor, whole) = (Replica::of(&mut harness, 'c'), Replica::of(&mut harness, 'b'));
    for replica in [whole, Replica { first: whole.end, ..whole }] {
        assert_eq!(unproved(&replica.audit(&mut harness, &[survivor])), [[0]]);
    }
    harness.deliver(&prepared[1..]);
    assert_eq!(tickets.map(|it| harness.wait(it)), ["ok"; 2]);
}
