//! Limited items: never oversold, never a false "sold out", and counts that are exact meanwhile.

use std::collections::{BTreeMap, HashSet};

use super::{HighWater, Promise, Verdict};
use crate::{
    economy::STOCK,
    history::{Action, Answer, History, Moment, Op, Try},
};

pub fn check(history: &History, verdict: &mut Verdict) {
    let mut items: BTreeMap<u32, Vec<&Op>> = BTreeMap::new();
    for op in &history.ops {
        if let Action::Purchase { item, .. } | Action::Count { item } = op.action {
            items.entry(item).or_default().push(op);
        }
    }
    items.iter().for_each(|(&item, ops)| check_item(item, ops, history.audit, verdict));
}

fn check_item(item: u32, ops: &[&Op], audit: Moment, verdict: &mut Verdict) {
    let sales: Vec<_> = ops.iter().filter(|op| op.took_effect()).collect();
    let sold = sales.len() as i64;
    verdict
        .expect(Promise::ExactStock, sold <= STOCK, || format!("{sold} of item {item} were sold"));

    // At any moment the true count lies between these two.
    let at_most = tally(sales.iter().map(|op| op.began()));
    let at_least = tally(sales.iter().filter_map(|op| Some(op.values()?.1)));
    let mut serials = HashSet::new();
    for op in ops {
        let Some(Try { answer, ended, .. }) = op.settled() else { continue };
        let (least, most) = (at_least.before(op.began()), at_most.before(*ended));
        let story = || format!("between {least} and {most} were sold during {op:?}");
        match (answer, &op.action) {
            (Answer::Aborted(reason), _) if reason == "guard" => {
                verdict.expect(Promise::TrueReasons, most >= STOCK, story);
            }
            (Answer::Values(values), Action::Purchase { numbered: true, .. }) => {
                let fits =
                    matches!(values[..], [it] if least < it && it <= most && serials.insert(it));
                verdict.expect(Promise::ExactStock, fits, story);
            }
            (Answer::Values(values), Action::Count { .. }) => {
                let count = values.first().copied().unwrap_or_default();
                verdict.expect(Promise::WholeReads, values[..] == [count, count], story);
                verdict.expect(Promise::FreshReads, count >= least, story);
                let exact = if op.began() >= audit { count == sold } else { count <= most };
                verdict.expect(Promise::ExactStock, exact, story);
            }
            _ => {}
        }
    }
}

/// How many of these moments had come.
fn tally(moments: impl Iterator<Item = Moment>) -> HighWater {
    let mut moments: Vec<_> = moments.collect();
    moments.sort_unstable();
    HighWater::new(moments.into_iter().zip(1..))
}
