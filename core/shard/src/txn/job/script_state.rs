//! What a job keeps of its scripts from one run to the next.

use tallyport_model::step::{LateWrites, Step};

use super::script_time::ScriptTime;
use crate::eval::plan::Plan;

/// What a job with scripts keeps beside its plan.
pub struct Scripts {
    /// The request's steps, as they came.
    pub(super) steps: Vec<Step>,
    pub(super) time: ScriptTime,
    pub(super) has_run: bool,
    /// Whether they have been found to need more than a short run.
    pub(super) is_long: bool,
    /// What the run that made the job's plan has written to lent keys.
    pub(super) late: Option<Box<LateWrites>>,
}

impl Scripts {
    #[inline]
    pub fn of(plan: &Plan) -> Option<Box<Scripts>> {
        (plan.has_script_ops() && plan.steps.iter().any(|step| step.script().is_some())).then(
            || {
                Box::new(Scripts {
                    steps: plan.steps.clone(),
                    time: ScriptTime::default(),
                    has_run: false,
                    is_long: false,
                    late: None,
                })
            },
        )
    }
}
