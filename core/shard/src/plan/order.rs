//! Running a command's many fields in the order of their rows.
//!
//! Fields are stored by a hash of their names, so in the order given each would be a cache miss, in
//! the leader's tree and again in the engine. Steps of one kind on different fields commute.

use std::mem::discriminant;

use tallyport_model::{
    Threshold,
    step::{self, Op, Output, Step},
};

use super::{MAX_STEPS, need::Need};

/// A command with fewer fields than this is left as it is.
const MANY_FIELDS: Threshold = Threshold::new(256, 3);

/// For each output in the order in which the steps run, its place in the reply.
pub struct Order(Vec<u32>);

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
                // The sort is stable, so steps on one field keep their order.
                command.sort_by_cached_key(|(_, step)| place(step));
            }
        }
        let outputs = numbered.iter().filter(|(_, step)| step.answered);
        let order = Order(outputs.map(|(number, _)| number - 1).collect());
        // Copying puts what the steps point to in their new order too, for the passes that follow.
        *steps = numbered.iter().map(|(_, step)| step.clone()).collect();
        order
    }

    /// Puts the outputs of all the steps in the order in which the steps came.
    pub fn restore(&self, outputs: &mut Vec<Output>) {
        let sorted = std::mem::replace(outputs, vec![Output::Nil; self.0.len()]);
        for (output, &place) in sorted.into_iter().zip(&self.0) {
            outputs[place as usize] = output;
        }
    }
}

fn place(step: &Step) -> Option<u32> {
    if let Need::Field(name) = Need::of(&step.op) { Some(step::place(name)) } else { None }
}

/// Whether one command does the same to two fields of a key.
fn are_alike(a: &Step, b: &Step) -> bool {
    let is_same_op = match (&a.op, &b.op) {
        (Op::Edit { edit: a, .. }, Op::Edit { edit: b, .. }) => {
            discriminant(&**a) == discriminant(&**b)
        }
        (a, b) => discriminant(a) == discriminant(b),
    };
    let is_on_field = |step: &Step| matches!(Need::of(&step.op), Need::Field(_));
    is_same_op && a.position == b.position && is_on_field(a) && is_on_field(b) && a.key == b.key
}
