//! A second opinion, from a checker written elsewhere.
//!
//! To `adya` each account's stamp is a register. Every transfer reads the stamps that it replaces,
//! so the order of versions follows from the history, and `adya` looks for cycles of dependencies.

use adya::{Opts, Valid, Workload};
use serde_json::{Value, json};

use super::{Promise, Verdict, accounts};
use crate::history::{Action, Form, History, Op};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut lines = String::new();
    for op in &history.ops {
        let Some((ending, steps)) = translate(op) else { continue };
        for kind in ["invoke", ending] {
            lines += &format!("{}\n", json!({"type": kind, "process": op.number, "value": steps}));
        }
    }
    let theirs = adya::History::from_json(&lines).expect("the translation is well formed");
    // The lines are in no order of time. Freshness is `accounts`' to check.
    let options = Opts { models: vec!["serializable".into()], wfr_keys: true, ..Opts::default() };
    let report = adya::check(&theirs, Workload::RwRegister, &options);
    verdict.expect(Promise::Isolated, report.valid == Valid::True, || {
        let first = report.anomalies.values().flatten().next();
        format!("{:?}: {}", report.anomaly_types, first.map_or("", |it| &it.explanation))
    });
}

fn translate(op: &Op) -> Option<(&'static str, Vec<Value>)> {
    let read = |account: u32, stamp: i64| json!(["r", account, (stamp != 0).then_some(stamp)]);
    let mut steps: Vec<_> =
        accounts::found(op).into_iter().map(|(it, state)| read(it, state.stamp)).collect();
    let Action::Transfer(transfer) = &op.action else {
        return (!steps.is_empty()).then_some(("ok", steps));
    };
    if let (Some(witness), Some((values, _))) = (transfer.witness, op.values()) {
        let seen = if let Form::Watched { stamps, .. } = &transfer.form { stamps } else { values };
        steps.push(read(witness, *seen.last()?));
    }
    steps.extend(transfer.accounts.iter().map(|account| json!(["w", account, op.number])));
    let ending = match (op.values(), op.took_effect()) {
        (Some(_), _) => "ok",
        (None, true) => "info",
        (None, false) => "fail",
    };
    Some((ending, steps))
}
