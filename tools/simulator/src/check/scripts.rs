//! Judges scripts by their [meanings](crate::scripts), as statements and as steps.

use tallyport_model::{
    Blob, HashMap, integer,
    step::{Op, Reason, ScriptOp, Step, UnixMillis},
};

use super::{Replay, Value, commands::Model};
use crate::{
    history::{Call, Exchange},
    promise::{Promise, Verdict},
    scripts,
    statement::{Command, Reply},
};

impl Model {
    /// Takes the words after `EVAL`, of a command or of a clause.
    pub(super) fn script(&mut self, words: &[Blob]) -> Result<Reply, Reason> {
        let keys = &words[2..][..integer(&words[1]).expect("it is a count") as usize];
        let arguments = &words[words.len() - scripts::ARGUMENTS..];
        let step = |key: &Blob, op| self.values.get_mut(key).expect("it is named").apply(&op);
        scripts::run(&words[0], keys, arguments, step).map(Reply::Integer)
    }
}

impl Replay<'_> {
    /// When a block with a script started its last try, as told by the lifetimes that its commit has left.
    pub(super) fn restart_of_scripts(
        &self,
        call: &Call,
        exchange: usize,
        before: &Model,
    ) -> Option<UnixMillis> {
        let exchange @ Exchange { statement, .. } = &self.history.exchanges[exchange];
        statement.commands().iter().any(Command::is_script).then_some(())?;
        let after = self.latest_model(call).values;
        exchange.restart_walls().find(|&wall| {
            let mut model = before.clone();
            model.wall = wall;
            model.run(statement).is_ok() && model.values == after
        })
    }

    /// Replaces the scripts of a call that is about to be replayed with the steps that they must have made.
    pub(super) fn expand_scripts(&self, number: usize, call: &Call) -> Verdict {
        if call.steps().iter().all(|step| step.script().is_none()) {
            return Ok(());
        }
        let (mut values, mut steps) = (HashMap::<Blob, Value>::default(), Vec::new());
        let mut apply = |key: &Blob, op: &Op| {
            values.entry(key.clone()).or_insert_with(|| self.keys[key].latest().clone()).apply(op)
        };
        for step in call.steps() {
            let Some(script) = step.script() else {
                _ = apply(&step.key, &step.op);
                steps.extend(step.script_op().is_none().then(|| step.clone()));
                continue;
            };
            let reply = scripts::run(&script.source, &script.keys, &script.arguments, |key, op| {
                let output = apply(key, &op);
                let op = if output.is_ok() { op } else { Op::Exists { field: None } };
                steps.push(Step { key: key.clone(), op, position: step.position, answered: false });
                output
            });
            let broken = |reason| {
                Promise::Serializable
                    .broken(format!("call {number} committed a script that has {reason:?}"))
            };
            let reply = format!(":{}\r\n", reply.map_err(broken)?);
            steps.push(Step { op: ScriptOp::Reply(reply.as_str().into()).into(), ..step.clone() });
        }
        call.expanded.get_or_init(|| steps);
        Ok(())
    }
}
