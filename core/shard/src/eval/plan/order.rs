//! Running a command's many fields in the order of their rows.
//!
//! Fields are stored by a hash of their names, so in the order given each would be a cache miss, in
//! the leader's tree and again in the engine. Steps of one kind on different fields commute.
//!
//! A step therefore has two places: one in the request and one in the plan. Outputs leave a plan
//! only as [`RequestOutputs`], which nothing but a [`RequestIndex`] can index, and only this module
//! can make one of those. So a count of the plan's steps cannot be used to find an output.

use std::{mem::discriminant, ops};

use tallyport_model::{
    coverage,
    step::{self, Op, Output, Step},
};

use super::need::Need;
use crate::limits::{eval_plan::MAX_STEPS, plan_order::MANY_FIELDS};

/// An answered step's place among those of its request, in the order in which they were sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RequestIndex(u32);

/// An answered step's place among those of its plan, in the order in which they run.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct PlanIndex(pub u32);

/// The outputs of a request's answered steps, in the order in which those were sent.
#[derive(Default)]
pub struct RequestOutputs(Vec<Output>);

impl RequestOutputs {
    /// How many bytes of values they return.
    pub fn size(&self) -> usize {
        self.0.iter().map(Output::size).sum()
    }

    pub fn into_reply(self) -> Vec<Output> {
        self.0
    }
}

impl ops::Index<RequestIndex> for RequestOutputs {
    type Output = Output;

    fn index(&self, index: RequestIndex) -> &Output {
        &self.0[index.0 as usize]
    }
}

impl ops::IndexMut<RequestIndex> for RequestOutputs {
    fn index_mut(&mut self, index: RequestIndex) -> &mut Output {
        &mut self.0[index.0 as usize]
    }
}

/// Maps each [`PlanIndex`] to its [`RequestIndex`]. A plan that has none runs its steps as they came.
pub(super) struct Order(Vec<RequestIndex>);

impl Order {
    /// Sorts the steps, if there are enough of them.
    #[inline]
    pub fn sort(steps: &mut Vec<Step>) -> Option<Order> {
        let is_worth_it = (MANY_FIELDS.get()..=MAX_STEPS).contains(&steps.len());
        is_worth_it.then(|| Order::sort_many(steps))
    }

    fn sort_many(steps: &mut Vec<Step>) -> Order {
        let mut answered = 0;
        let number = |step: Step| {
            answered += u32::from(step.answered);
            (answered, step)
        };
        let mut numbered: Vec<_> = std::mem::take(steps).into_iter().map(number).collect();
        for command in numbered.chunk_by_mut(|(_, a), (_, b)| are_alike(a, b)) {
            if command.len() >= MANY_FIELDS.get() {
                coverage::reached("a command's fields are sorted");
                // The sort is stable, so steps on one field keep their order.
                command.sort_by_cached_key(|(_, step)| place(step));
            }
        }
        let outputs = numbered.iter().filter(|(_, step)| step.answered);
        let order = Order(outputs.map(|(number, _)| RequestIndex(number - 1)).collect());
        // Copying puts what the steps point to in their new order too, for the passes that follow.
        *steps = numbered.iter().map(|(_, step)| step.clone()).collect();
        order
    }

    #[inline]
    pub fn request_index(order: Option<&Order>, index: PlanIndex) -> RequestIndex {
        order.map_or(RequestIndex(index.0), |order| order.0[index.0 as usize])
    }

    /// Puts the outputs of all the answered steps back in the order of the request.
    #[inline]
    pub fn restore(order: Option<&Order>, as_run: Vec<Output>) -> RequestOutputs {
        let Some(order) = order else { return RequestOutputs(as_run) };
        assert_eq!(as_run.len(), order.0.len(), "every answered step has an output");
        let mut outputs = RequestOutputs(vec![Output::Nil; as_run.len()]);
        for (output, &index) in as_run.into_iter().zip(&order.0) {
            outputs[index] = output;
        }
        outputs
    }
}

fn place(step: &Step) -> Option<u32> {
    if let Need::Field(name) = Need::of(&step.op) { Some(step::place(name)) } else { None }
}

/// Whether one command does the same to two fields of a key.
fn are_alike(a: &Step, b: &Step) -> bool {
    let is_same_op = match (&a.op, &b.op) {
        (Op::WriteOp { edit: a, .. }, Op::WriteOp { edit: b, .. }) => {
            discriminant(&**a) == discriminant(&**b)
        }
        (a, b) => discriminant(a) == discriminant(b),
    };
    let is_on_field = |step: &Step| matches!(Need::of(&step.op), Need::Field(_));
    is_same_op && a.position == b.position && is_on_field(a) && is_on_field(b) && a.key == b.key
}
