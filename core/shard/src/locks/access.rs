//! What the locks must know of a step, in either of its forms.

use tallyport_model::step::{Op, OpRef, Step, StepRef};

/// What the locks must know of a step. The methods are those of [`StepRef`].
pub trait Access<'a>: Copy {
    fn field(self) -> Option<&'a [u8]>;
    fn writes(self) -> bool;
    fn removes(self) -> bool;
    fn commutes(self) -> bool;
    fn is_condition(self) -> bool;
    fn position(self) -> u32;
    fn answered(self) -> bool;
    /// Its operation, if that only adds to an integer, bounds it or returns it.
    fn on_counter(self) -> Option<OpRef<'a>>;
}

impl<'a> Access<'a> for &'a Step {
    fn field(self) -> Option<&'a [u8]> {
        self.op.field().map(|name| &**name)
    }
    fn writes(self) -> bool {
        self.op.writes()
    }
    fn removes(self) -> bool {
        matches!(self.op, Op::Delete { .. })
    }
    fn commutes(self) -> bool {
        Step::commutes(self)
    }
    fn is_condition(self) -> bool {
        Step::is_condition(self)
    }
    fn position(self) -> u32 {
        self.position
    }
    fn answered(self) -> bool {
        self.answered
    }
    fn on_counter(self) -> Option<OpRef<'a>> {
        OpRef::inline(&self.op).filter(|_| self.is_counter_operation())
    }
}

/// A flat step, with its operation.
impl<'a> Access<'a> for (StepRef<'a>, OpRef<'a>) {
    #[inline(always)]
    fn field(self) -> Option<&'a [u8]> {
        self.0.field()
    }
    #[inline(always)]
    fn writes(self) -> bool {
        self.0.writes()
    }
    #[inline(always)]
    fn removes(self) -> bool {
        matches!(self.1, OpRef::Delete { .. })
    }
    #[inline(always)]
    fn commutes(self) -> bool {
        self.0.commutes()
    }
    #[inline(always)]
    fn is_condition(self) -> bool {
        self.0.is_condition()
    }
    #[inline(always)]
    fn position(self) -> u32 {
        self.0.position()
    }
    #[inline(always)]
    fn answered(self) -> bool {
        self.0.answered()
    }
    #[inline(always)]
    fn on_counter(self) -> Option<OpRef<'a>> {
        self.0.is_counter_operation().then_some(self.1)
    }
}
