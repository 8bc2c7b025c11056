//! Reads that have many right answers: random samples, and the slices of a scan.

use std::collections::BTreeMap;

use tallyport_model::step::{self, Kind, Op, Output, ReadOp, Reason};

use super::sequential::Value;

impl Value {
    /// What a read's step should have returned, given that it returned `output` and that the step
    /// before it returned `previous`.
    pub fn expected(
        &mut self,
        op: &Op,
        output: &Output,
        previous: &Output,
    ) -> Result<Output, Reason> {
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
