//! A request's steps in one buffer, which is the request, the message and the logged intent alike.
//!
//! The bytes are [checked](StepsRef::check) once, where they arrive, and are then read in place.
//! [`StepRef`] describes them. Through serde, `Steps` are encoded as a list of [`Step`]s instead.

mod op;
mod record;
mod summary;
#[cfg(test)]
mod tests;

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub use self::{
    op::{OpRef, RareOp, TestRef},
    record::{MAX_NAME_BYTES, StepRef},
    summary::{Summary, Traits},
};
use super::{Op, Step};
use crate::{Slot, codec::Malformed};

/// Steps, in the order in which they run.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Steps {
    bytes: Vec<u8>,
    summary: Summary,
}

/// Steps that lie in a frame, an intent or a [`Steps`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct StepsRef<'a> {
    bytes: &'a [u8],
    summary: Summary,
}

impl Steps {
    /// No steps.
    pub fn new() -> Steps {
        Steps::default()
    }

    /// No steps, with room for so many bytes of them.
    #[inline(always)]
    pub fn with_capacity(bytes: usize) -> Steps {
        Steps { bytes: Vec::with_capacity(bytes), summary: Summary::default() }
    }

    /// Adds a step. Its key and its field must be within [`MAX_NAME_BYTES`].
    ///
    /// Where the kind of operation is known, this comes to two calls and a few additions.
    #[inline(always)]
    pub fn push(&mut self, key: &[u8], op: OpRef, position: u32, answered: bool) {
        self.push_in(Slot::of(key), key, op, position, answered);
    }

    /// As [`push`](Steps::push), for a caller that already has the key's slot.
    #[inline(always)]
    pub fn push_in(&mut self, slot: Slot, key: &[u8], op: OpRef, position: u32, answered: bool) {
        debug_assert_eq!(slot, Slot::of(key));
        if let OpRef::Rare(op) = op {
            return self.push_rare(slot, key, &op.decode(), position, answered);
        }
        let (code, weight) = record::put(&mut self.bytes, slot, key, op, position, answered);
        self.summary.add_coded(code, answered, weight);
    }

    /// As [`push_in`](Steps::push_in), for an operation of any kind.
    pub fn push_op(&mut self, slot: Slot, key: &[u8], op: &Op, position: u32, answered: bool) {
        match OpRef::inline(op) {
            Some(op) => self.push_in(slot, key, op, position, answered),
            None => self.push_rare(slot, key, op, position, answered),
        }
    }

    #[inline(never)]
    fn push_rare(&mut self, slot: Slot, key: &[u8], op: &Op, position: u32, answered: bool) {
        record::put_rare(&mut self.bytes, slot, key, op, position, answered);
        self.summary.add_rare(key, op, answered);
    }

    /// Adds an owned step.
    pub fn push_step(&mut self, step: &Step) {
        self.push_op(Slot::of(&step.key), &step.key, &step.op, step.position, step.answered);
    }

    /// Copies a step from elsewhere.
    #[inline]
    pub fn push_ref(&mut self, step: StepRef) {
        self.bytes.extend_from_slice(step.as_bytes());
        self.summary.add(step);
    }

    /// Copies steps from elsewhere.
    #[inline]
    pub fn append(&mut self, steps: StepsRef) {
        self.bytes.extend_from_slice(steps.bytes);
        self.summary.merge(steps.summary);
    }

    /// Forgets the steps, and keeps the buffer.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.summary = Summary::default();
    }

    /// Keeps only the first so many steps.
    pub fn truncate(&mut self, count: usize) {
        let kept = self.view().split_at(count).0;
        self.rewind(kept.bytes.len(), kept.summary);
    }

    /// Goes back to when its flat form had this length, and it had this summary.
    #[inline]
    pub fn rewind(&mut self, length: usize, summary: Summary) {
        self.bytes.truncate(length);
        self.summary = summary;
    }

    /// Makes room for so many more bytes of steps.
    #[inline]
    pub fn reserve(&mut self, bytes: usize) {
        self.bytes.reserve(bytes);
    }

    /// The steps, borrowed.
    #[inline]
    pub fn view(&self) -> StepsRef<'_> {
        StepsRef { bytes: &self.bytes, summary: self.summary }
    }

    /// Gives up its buffer, which [`StepsRef::from_parts`] can read again.
    #[inline]
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// The bytes that its buffer holds on to.
    pub fn memory(&self) -> usize {
        self.bytes.capacity()
    }
}

impl<'a> StepsRef<'a> {
    /// Checks bytes that have come from a peer or a disk. A step's slot is taken on trust, as its key is.
    #[inline(always)]
    pub fn check(bytes: &'a [u8]) -> Result<StepsRef<'a>, Malformed> {
        match Summary::of_inline(bytes) {
            Some(summary) => Ok(StepsRef { bytes, summary }),
            None => StepsRef::check_any(bytes),
        }
    }

    #[inline(never)]
    fn check_any(bytes: &'a [u8]) -> Result<StepsRef<'a>, Malformed> {
        let (mut rest, mut summary) = (bytes, Summary::default());
        while !rest.is_empty() {
            let step =
                record::take(&mut rest).ok_or_else(|| Malformed::new("a step is cut short"))?;
            match step.is_sound_inline() {
                true => summary.add_inline(step),
                false => {
                    let op = record::check_rare(step)?;
                    summary.add_rare(step.key(), &op, step.answered());
                }
            }
        }
        Ok(StepsRef { bytes, summary })
    }

    /// Puts together again the [bytes](StepsRef::as_bytes) and the [summary](StepsRef::summary) of
    /// checked steps. Reading any other bytes may panic.
    #[inline]
    pub fn from_parts(bytes: &'a [u8], summary: Summary) -> StepsRef<'a> {
        StepsRef { bytes, summary }
    }

    /// As [`from_parts`](StepsRef::from_parts), for whole checked steps whose summary has not been kept.
    #[inline]
    pub fn from_checked(bytes: &'a [u8]) -> StepsRef<'a> {
        let mut summary = Summary::default();
        StepIter(bytes).for_each(|step| summary.add(step));
        StepsRef { bytes, summary }
    }

    /// The first so many steps, or all if there are fewer, and the rest.
    pub fn split_at(self, count: usize) -> (StepsRef<'a>, StepsRef<'a>) {
        let length = self.iter().take(count).map(|step| step.as_bytes().len()).sum();
        let (first, rest) = self.bytes.split_at(length);
        (StepsRef::from_checked(first), StepsRef::from_checked(rest))
    }

    /// A copy in a buffer of its own.
    #[inline]
    pub fn to_steps(self) -> Steps {
        Steps { bytes: self.bytes.to_vec(), summary: self.summary }
    }
}

/// What owned and borrowed steps have in common.
macro_rules! readers {
    ($owner:ty, $life:lifetime) => {
        impl<'a> $owner {
            /// Each step in turn.
            #[inline]
            pub fn iter(&self) -> StepIter<$life> {
                StepIter(self.as_bytes())
            }

            /// The first step.
            #[inline]
            pub fn first(&self) -> Option<StepRef<$life>> {
                self.iter().next()
            }

            /// The flat form, which is that of each step in turn.
            #[inline]
            pub fn as_bytes(&self) -> &$life [u8] {
                &self.bytes[..]
            }

            /// What is known of all the steps together.
            #[inline]
            pub fn summary(&self) -> Summary {
                self.summary
            }

            /// Whether some step has any of these traits.
            #[inline]
            pub fn has(&self, traits: Traits) -> bool {
                self.summary.traits.intersects(traits)
            }

            /// How many steps there are.
            #[inline]
            pub fn len(&self) -> usize {
                self.summary.count as usize
            }

            /// Whether there are no steps.
            #[inline]
            pub fn is_empty(&self) -> bool {
                self.bytes.is_empty()
            }

            /// How many outputs they give.
            #[inline]
            pub fn answered(&self) -> usize {
                self.summary.answered as usize
            }

            /// See [`weigh`](super::weigh).
            #[inline]
            pub fn weight(&self) -> usize {
                self.summary.weight as usize
            }

            /// The steps as owned values, for tests and rare paths.
            pub fn to_vec(&self) -> Vec<Step> {
                let mut steps: Vec<Step> = Vec::with_capacity(self.len());
                for step in self.iter() {
                    // A command that names many fields holds its key only once.
                    let same = steps.last().filter(|last| *last.key == *step.key());
                    let key = same.map_or_else(|| step.key().into(), |last| last.key.clone());
                    let (position, answered) = (step.position(), step.answered());
                    steps.push(Step { key, op: step.op().to_op(), position, answered });
                }
                steps
            }
        }

        impl<'a> fmt::Debug for $owner {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.debug_list().entries(self.iter()).finish()
            }
        }

        impl<'a> Serialize for $owner {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                use serde::ser::SerializeSeq;
                let mut list = serializer.serialize_seq(Some(self.len()))?;
                self.iter().try_for_each(|step| list.serialize_element(&step.to_step()))?;
                list.end()
            }
        }
    };
}

readers!(Steps, '_);
readers!(StepsRef<'a>, 'a);

/// The steps that are left of some checked bytes.
#[derive(Debug, Clone, Default)]
pub struct StepIter<'a>(&'a [u8]);

impl<'a> StepIter<'a> {
    /// The flat form of the steps that it has yet to give.
    #[inline]
    pub fn as_bytes(&self) -> &'a [u8] {
        self.0
    }
}

impl<'a> Iterator for StepIter<'a> {
    type Item = StepRef<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<StepRef<'a>> {
        record::take(&mut self.0)
    }
}

impl<'a> IntoIterator for StepsRef<'a> {
    type Item = StepRef<'a>;
    type IntoIter = StepIter<'a>;

    #[inline]
    fn into_iter(self) -> StepIter<'a> {
        self.iter()
    }
}

impl<'a> IntoIterator for &'a Steps {
    type Item = StepRef<'a>;
    type IntoIter = StepIter<'a>;

    #[inline]
    fn into_iter(self) -> StepIter<'a> {
        self.iter()
    }
}

impl<'a> Extend<StepRef<'a>> for Steps {
    fn extend<I: IntoIterator<Item = StepRef<'a>>>(&mut self, steps: I) {
        steps.into_iter().for_each(|step| self.push_ref(step));
    }
}

impl Extend<Step> for Steps {
    fn extend<I: IntoIterator<Item = Step>>(&mut self, steps: I) {
        steps.into_iter().for_each(|step| self.push_step(&step));
    }
}

impl<T> FromIterator<T> for Steps
where
    Steps: Extend<T>,
{
    fn from_iter<I: IntoIterator<Item = T>>(steps: I) -> Steps {
        let mut all = Steps::new();
        all.extend(steps);
        all
    }
}

impl From<&[Step]> for Steps {
    fn from(steps: &[Step]) -> Steps {
        let mut all = Steps::with_capacity(48 * steps.len());
        steps.iter().for_each(|step| all.push_step(step));
        all
    }
}

impl From<Vec<Step>> for Steps {
    fn from(steps: Vec<Step>) -> Steps {
        Steps::from(&steps[..])
    }
}

impl<const N: usize> From<[Step; N]> for Steps {
    fn from(steps: [Step; N]) -> Steps {
        Steps::from(&steps[..])
    }
}

impl<'de> Deserialize<'de> for Steps {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Steps, D::Error> {
        let steps = Vec::<Step>::deserialize(deserializer)?;
        let longest = |step: &Step| step.key.len().max(step.op.field().map_or(0, |it| it.len()));
        if steps.iter().any(|step| longest(step) > MAX_NAME_BYTES) {
            return Err(de::Error::custom("a step's key or field is too long"));
        }
        Ok(steps.into())
    }
}
