//! Shorthand for the steps of a request. The history gives them their positions.

use tallyport_model::{
    Blob,
    step::{Op, Step, Test},
};

pub fn step(key: &Blob, op: Op) -> Step {
    Step { key: key.clone(), op, position: 0, answered: false }
}

pub fn answered(key: &Blob, op: Op) -> Step {
    Step { answered: true, ..step(key, op) }
}

pub fn set(key: &Blob, field: Option<Blob>, value: Blob) -> Step {
    step(key, Op::Set { field, value })
}

pub fn guard(key: &Blob, field: Option<Blob>, test: Test) -> Step {
    step(key, Op::Guard { field, test })
}

pub fn add(key: &Blob, field: Option<Blob>, amount: i64) -> Step {
    step(key, Op::Add { field, amount })
}

pub fn take(key: &Blob, field: Option<Blob>, amount: i64) -> Vec<Step> {
    vec![guard(key, field.clone(), Test::AtLeast(amount)), add(key, field, -amount)]
}
