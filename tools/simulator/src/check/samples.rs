//! Steps that have many right answers: random samples and pops, and the slices of a scan.

use std::collections::BTreeMap;

use tallyport_model::{
    collections::{OrderedKind, SortedSet},
    step::{self, Kind, Op, Output, ReadOp, Reason, WriteOp},
};

use super::{sequential::Value, sorted_sets};

impl Value {
    /// Applies a step of a commit whose receipt says that it returned `told`. A pop removes the members
    /// that were handed out, and fails with `Error` unless they are as many different ones as it should take.
    pub fn apply_as_told(&mut self, op: &Op, told: Option<&Output>) -> Result<Output, Reason> {
        let Op::WriteOp { edit, .. } = op else { return self.apply(op) };
        let WriteOp::Draw { count, .. } = **edit else { return self.apply(op) };
        let size = distinct(&self.apply(&Op::ReadOp(ReadOp::Members))?).len();
        let Some(Output::Fields(popped)) = told else { return Err(Reason::Error) };
        for (member, _) in popped.iter() {
            let edit = Box::new(WriteOp::Remove(member.into()));
            if self.apply(&Op::WriteOp { field: None, edit })? == Output::Integer(0) {
                return Err(Reason::Error);
            }
        }
        let is_whole = popped.len() == size.min(count as usize);
        is_whole.then(|| Output::Fields(popped.clone())).ok_or(Reason::Error)
    }

    /// What a read's step should have returned, given that it returned `output` and that the step
    /// before it returned `previous`.
    pub fn expected(
        &mut self,
        op: &Op,
        output: &Output,
        previous: &Output,
    ) -> Result<Output, Reason> {
        if let Some(step) = SortedSet::step(op) {
            let modelled = self.apply(op)?;
            return Ok(match sorted_sets::is_possible(&step, &modelled, output, previous) {
                Some(true) => output.clone(),
                Some(false) => Output::String("another answer".into()),
                None => modelled,
            });
        }
        let Op::ReadOp(
            look @ (ReadOp::Sample { kind, .. }
            | ReadOp::Slice { kind, .. }
            | ReadOp::SliceEnd { kind, .. }),
        ) = op
        else {
            return self.apply(op);
        };
        let all =
            self.apply(&if *kind == Kind::Set { Op::ReadOp(ReadOp::Members) } else { Op::Fields })?;
        let (all, given) = (distinct(&all), distinct(output));
        let is_right = match (look, output, previous) {
            (&ReadOp::Sample { count, .. }, Output::Fields(pairs), _) => {
                let may_repeat = count < 0 && !all.is_empty();
                let wanted = count.unsigned_abs() as usize;
                pairs.len() == if may_repeat { wanted } else { wanted.min(all.len()) }
                    && (may_repeat || given.len() == pairs.len())
                    && pairs.iter().all(|(name, value)| all.get(name) == Some(&value))
            }
            (&ReadOp::SliceEnd { from, .. }, &Output::Integer(end), _) => {
                end == 0 || end > from.into()
            }
            (&ReadOp::Slice { from, .. }, Output::Fields(pairs), &Output::Integer(end)) => {
                let places = i64::from(from)..if end == 0 { i64::MAX } else { end };
                let within =
                    all.iter().filter(|(name, _)| places.contains(&step::place(name).into()));
                given.len() == pairs.len() && within.eq(&given)
            }
            _ => false,
        };
        Ok(if is_right { output.clone() } else { Output::String("another answer".into()) })
    }
}

fn distinct(output: &Output) -> BTreeMap<&[u8], &[u8]> {
    if let Output::Fields(pairs) = output { pairs.iter().collect() } else { BTreeMap::new() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pop_must_hand_out_as_many_different_members_as_it_was_asked_for() {
        let left_after = |told: &[&str]| {
            let mut set = Value::Set(["a", "b", "c"].map(Into::into).into());
            let edit = Box::new(WriteOp::Draw { count: 2, seed: 0 });
            let told = Output::Fields(told.iter().map(|it| (it.as_bytes(), &[][..])).collect());
            set.apply_as_told(&Op::WriteOp { field: None, edit }, Some(&told)).ok().map(|_| set)
        };
        assert_eq!(left_after(&["c", "a"]), Some(Value::Set(["b".into()].into())));
        for wrong in [&["a"][..], &["a", "a"], &["a", "d"], &["a", "b", "c"]] {
            assert_eq!(left_after(wrong), None);
        }
    }
}
