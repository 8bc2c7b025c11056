//! A request's outputs in one buffer, which a leader writes and a session copies to its socket.
//!
//! The flat form is the encoding of each [`Output`] in turn, and through serde they are a list of those.
//! So a receipt or a transaction record has the same bytes whichever type wrote it.

mod buffer;

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser::SerializeSeq};

use self::buffer::Buffer;
use super::{DelegatedValue, Output, PairsRef, Reason};
use crate::codec::{self, Malformed};

/// An [`Output`], read in place. The variants have the meanings and the order that they have there.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[expect(missing_docs)]
pub enum OutputRef<'a> {
    Nil,
    Integer(i64),
    String(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Fields(PairsRef<'a>),
    Failed(Reason),
    Delegated(DelegatedValue),
    Reply(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Gap,
    Steps(#[serde(serialize_with = "as_bytes")] &'a [u8]),
    Overwrite(#[serde(serialize_with = "as_bytes")] &'a [u8]),
}

pub(super) fn as_bytes<S: Serializer>(bytes: &&[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

const NIL: u8 = 0;
const INTEGER: u8 = 1;
const STRING: u8 = 2;
const FIELDS: u8 = 3;
const FAILED: u8 = 4;
const DELEGATED: u8 = 5;
const REPLY: u8 = 6;
const GAP: u8 = 7;
const STEPS: u8 = 8;
const OVERWRITE: u8 = 9;

impl<'a> OutputRef<'a> {
    /// See [`Output::size`].
    #[inline]
    pub fn size(self) -> usize {
        match self {
            OutputRef::String(text) | OutputRef::Reply(text) | OutputRef::Steps(text) => text.len(),
            OutputRef::Fields(pairs) => pairs.size(),
            _ => 0,
        }
    }

    /// An owned copy.
    pub fn to_output(self) -> Output {
        match self {
            OutputRef::Nil => Output::Nil,
            OutputRef::Integer(number) => Output::Integer(number),
            OutputRef::String(text) => Output::String(text.into()),
            OutputRef::Fields(pairs) => Output::Fields(pairs.to_pairs()),
            OutputRef::Failed(reason) => Output::Failed(reason),
            OutputRef::Delegated(value) => Output::Delegated(Box::new(value)),
            OutputRef::Reply(text) => Output::Reply(text.into()),
            OutputRef::Gap => Output::Gap,
            OutputRef::Steps(steps) => Output::Steps(steps.into()),
            OutputRef::Overwrite(write) => Output::Overwrite(write.into()),
        }
    }

    /// Appends its flat form, to a frame for example. Any sequence of those is an [`OutputsRef`].
    #[inline(always)]
    pub fn put(self, out: &mut Vec<u8>) {
        match self {
            OutputRef::Nil => out.push(NIL),
            OutputRef::Integer(number) => {
                put_tagged(INTEGER, ((number << 1) ^ (number >> 63)) as u64, out);
            }
            OutputRef::String(text) => {
                put_tagged(STRING, text.len() as u64, out);
                out.extend_from_slice(text);
            }
            OutputRef::Fields(PairsRef { count, packed }) => {
                put_tagged(FIELDS, count as u64, out);
                put_number(packed.len() as u64, out);
                out.extend_from_slice(packed);
            }
            OutputRef::Gap => out.push(GAP),
            OutputRef::Failed(_)
            | OutputRef::Delegated(_)
            | OutputRef::Reply(_)
            | OutputRef::Steps(_)
            | OutputRef::Overwrite(_) => {
                codec::encode_into(&self, out);
            }
        }
    }

    /// Takes the first of some flat outputs, unless they have ended or are malformed.
    #[inline(always)]
    pub fn take(bytes: &mut &'a [u8]) -> Option<OutputRef<'a>> {
        let take_text = |bytes: &mut &'a [u8]| {
            let length = usize::try_from(take_number(bytes)?).ok()?;
            bytes.split_off(..length)
        };
        Some(match *bytes.split_off_first()? {
            NIL => OutputRef::Nil,
            INTEGER => {
                let zigzag = take_number(bytes)?;
                OutputRef::Integer((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
            }
            STRING => OutputRef::String(take_text(bytes)?),
            FIELDS => {
                let count = usize::try_from(take_number(bytes)?).ok()?;
                OutputRef::Fields(PairsRef { count, packed: take_text(bytes)? })
            }
            FAILED => OutputRef::Failed(take_rare(bytes)?),
            DELEGATED => OutputRef::Delegated(take_rare(bytes)?),
            REPLY => OutputRef::Reply(take_text(bytes)?),
            GAP => OutputRef::Gap,
            STEPS => OutputRef::Steps(take_text(bytes)?),
            OVERWRITE => OutputRef::Overwrite(take_text(bytes)?),
            _ => return None,
        })
    }
}

/// Passes over the first of some checked outputs.
#[inline(always)]
fn skip(bytes: &mut &[u8]) {
    #[inline(never)]
    fn after_any(mut bytes: &[u8]) -> &[u8] {
        OutputRef::take(&mut bytes).map_or(&[], |_| bytes)
    }
    *bytes = after_short_string(bytes).unwrap_or_else(|| after_any(bytes));
}

/// What follows the first output, if that is of the commonest kind.
#[inline(always)]
fn after_short_string(bytes: &[u8]) -> Option<&[u8]> {
    let [STRING, length @ ..0x80, rest @ ..] = bytes else { return None };
    rest.get(usize::from(*length)..)
}

#[inline(always)]
fn put_tagged(tag: u8, number: u64, out: &mut Vec<u8>) {
    if number < 0x80 {
        return out.extend_from_slice(&[tag, number as u8]);
    }
    out.push(tag);
    put_number(number, out);
}

fn put_number(mut number: u64, out: &mut Vec<u8>) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

#[inline(always)]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = match *bytes {
        [low @ ..0x80, rest @ ..] => (u64::from(*low), rest),
        [low, high @ ..0x80, rest @ ..] => (u64::from(low & 0x7f) | u64::from(*high) << 7, rest),
        _ => return take_rare(bytes),
    };
    *bytes = rest;
    Some(number)
}

#[inline(never)]
fn take_rare<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<T> {
    codec::take(bytes).ok()
}

impl Output {
    /// The output, borrowed.
    #[inline]
    pub fn view(&self) -> OutputRef<'_> {
        match self {
            Output::Nil => OutputRef::Nil,
            Output::Integer(number) => OutputRef::Integer(*number),
            Output::String(text) => OutputRef::String(text),
            Output::Fields(pairs) => OutputRef::Fields(pairs.view()),
            Output::Failed(reason) => OutputRef::Failed(*reason),
            Output::Delegated(value) => OutputRef::Delegated(**value),
            Output::Reply(text) => OutputRef::Reply(text),
            Output::Gap => OutputRef::Gap,
            Output::Steps(steps) => OutputRef::Steps(steps),
            Output::Overwrite(write) => OutputRef::Overwrite(write),
        }
    }
}

impl fmt::Debug for OutputRef<'_> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.to_output().fmt(f)
    }
}

/// One output for each answered step, in the order of the steps.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Outputs {
    bytes: Buffer,
    count: usize,
}

/// Outputs that lie in a frame, a receipt or an [`Outputs`].
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct OutputsRef<'a> {
    bytes: &'a [u8],
    count: usize,
}

impl Outputs {
    /// No outputs.
    pub fn new() -> Outputs {
        Outputs::default()
    }

    /// No outputs, with room for so many bytes of them.
    pub fn with_capacity(bytes: usize) -> Outputs {
        Outputs { bytes: Buffer::Own(Vec::with_capacity(bytes)), count: 0 }
    }

    /// Adds an output.
    #[inline(always)]
    pub fn push(&mut self, output: OutputRef) {
        output.put(self.bytes.to_mut());
        self.count += 1;
    }

    /// Copies outputs from elsewhere.
    #[inline]
    pub fn append(&mut self, outputs: OutputsRef) {
        self.bytes.to_mut().extend_from_slice(outputs.bytes);
        self.count += outputs.count;
    }

    /// Forgets the outputs, and keeps the buffer.
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.to_mut().clear();
        self.count = 0;
    }

    /// Keeps only the first so many outputs.
    pub fn truncate(&mut self, count: usize) {
        let kept = self.view().split_at(count).0;
        let (length, count) = (kept.bytes.len(), kept.count);
        self.bytes.to_mut().truncate(length);
        self.count = count;
    }

    /// Makes its clones share its bytes. Thousands of copies of a request may be given one answer at once.
    pub fn share(&mut self) {
        if let Buffer::Own(bytes) = &mut self.bytes {
            self.bytes = Buffer::Shared(std::mem::take(bytes).into());
        }
    }

    /// The outputs, borrowed.
    #[inline]
    pub fn view(&self) -> OutputsRef<'_> {
        OutputsRef { bytes: &self.bytes, count: self.count }
    }

    /// The bytes that its buffer holds on to.
    pub fn memory(&self) -> usize {
        match &self.bytes {
            Buffer::Own(bytes) => bytes.capacity(),
            Buffer::Shared(bytes) => bytes.len(),
        }
    }
}

impl<'a> OutputsRef<'a> {
    /// Checks bytes that have come from a peer or a disk. It does not look inside a hash's pairs.
    #[inline(always)]
    pub fn check(bytes: &'a [u8]) -> Result<OutputsRef<'a>, Malformed> {
        #[inline(never)]
        fn count_of(mut rest: &[u8]) -> Option<usize> {
            let mut count = 0usize;
            while !rest.is_empty() {
                match after_short_string(rest) {
                    Some(after) => rest = after,
                    None => _ = OutputRef::take(&mut rest)?,
                }
                count = count.wrapping_add(1);
            }
            Some(count)
        }
        let count = if bytes.is_empty() { Some(0) } else { count_of(bytes) };
        let count = count.ok_or_else(|| Malformed::new("an output is malformed"))?;
        Ok(OutputsRef { bytes, count })
    }

    /// Puts together again the [bytes](OutputsRef::as_bytes) and the [number](OutputsRef::len) of
    /// checked outputs.
    #[inline]
    pub fn from_parts(bytes: &'a [u8], count: usize) -> OutputsRef<'a> {
        OutputsRef { bytes, count }
    }

    /// The first output, if it is a string. It is quicker than a look at an output of any kind.
    #[inline(always)]
    pub fn first_string(self) -> Option<&'a [u8]> {
        let [STRING, ref rest @ ..] = *self.bytes else { return None };
        let mut rest = rest;
        let length = usize::try_from(take_number(&mut rest)?).ok()?;
        rest.get(..length)
    }

    /// Whether the first output is an [`OutputRef::Steps`].
    #[inline(always)]
    pub fn begins_with_steps(self) -> bool {
        self.bytes.first() == Some(&STEPS)
    }

    /// The first so many outputs, or all if there are fewer, and the rest.
    #[inline(always)]
    pub fn split_at(self, count: usize) -> (OutputsRef<'a>, OutputsRef<'a>) {
        if count >= self.count {
            return (self, OutputsRef::default());
        }
        let mut rest = self.bytes;
        (0..count).for_each(|_| skip(&mut rest));
        let bytes = &self.bytes[..self.bytes.len() - rest.len()];
        (OutputsRef { bytes, count }, OutputsRef { bytes: rest, count: self.count - count })
    }

    /// Removes the first so many outputs, or all if there are fewer, and returns them.
    #[inline(always)]
    pub fn take_first(&mut self, count: usize) -> OutputsRef<'a> {
        let first;
        (first, *self) = self.split_at(count);
        first
    }

    /// A copy in a buffer of its own.
    #[inline]
    pub fn to_outputs(self) -> Outputs {
        Outputs { bytes: Buffer::Own(self.bytes.to_vec()), count: self.count }
    }
}

/// What owned and borrowed outputs have in common.
macro_rules! readers {
    ($owner:ty, $life:lifetime) => {
        impl<'a> $owner {
            /// Each output in turn.
            #[inline]
            pub fn iter(&self) -> OutputIter<$life> {
                OutputIter(OutputsRef { bytes: self.as_bytes(), count: self.count })
            }

            /// The first output.
            #[inline]
            pub fn first(&self) -> Option<OutputRef<$life>> {
                self.iter().next()
            }

            /// The flat form, which is that of each output in turn.
            #[inline]
            pub fn as_bytes(&self) -> &$life [u8] {
                &self.bytes[..]
            }

            /// How many outputs there are.
            #[inline]
            pub fn len(&self) -> usize {
                self.count
            }

            /// Whether there are no outputs.
            #[inline]
            pub fn is_empty(&self) -> bool {
                self.count == 0
            }

            /// The sum of their [sizes](Output::size). The flat form is never shorter.
            pub fn size(&self) -> usize {
                self.iter().map(OutputRef::size).sum()
            }

            /// Whether some step has failed for this reason.
            #[inline]
            pub fn has_failed(&self, reason: Reason) -> bool {
                for output in self.iter() {
                    if matches!(output, OutputRef::Failed(it) if it == reason) {
                        return true;
                    }
                }
                false
            }

            /// The outputs as owned values, for tests and rare paths.
            pub fn to_vec(&self) -> Vec<Output> {
                self.iter().map(OutputRef::to_output).collect()
            }
        }

        impl<'a> fmt::Debug for $owner {
            fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.debug_list().entries(self.iter()).finish()
            }
        }

        impl<'a> Serialize for $owner {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                let mut list = serializer.serialize_seq(Some(self.count))?;
                self.iter().try_for_each(|output| list.serialize_element(&output))?;
                list.end()
            }
        }
    };
}

readers!(Outputs, '_);
readers!(OutputsRef<'a>, 'a);

/// The outputs that are left of some checked bytes.
#[derive(Debug, Clone, Default)]
pub struct OutputIter<'a>(OutputsRef<'a>);

impl<'a> OutputIter<'a> {
    /// The outputs that it has yet to give.
    #[inline]
    pub fn rest(&self) -> OutputsRef<'a> {
        self.0
    }
}

impl<'a> Iterator for OutputIter<'a> {
    type Item = OutputRef<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<OutputRef<'a>> {
        self.0.count = self.0.count.checked_sub(1)?;
        OutputRef::take(&mut self.0.bytes)
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.0.count, Some(self.0.count))
    }
}

impl ExactSizeIterator for OutputIter<'_> {}

impl<'a> IntoIterator for OutputsRef<'a> {
    type Item = OutputRef<'a>;
    type IntoIter = OutputIter<'a>;

    #[inline]
    fn into_iter(self) -> OutputIter<'a> {
        self.iter()
    }
}

impl<'a> IntoIterator for &'a Outputs {
    type Item = OutputRef<'a>;
    type IntoIter = OutputIter<'a>;

    #[inline]
    fn into_iter(self) -> OutputIter<'a> {
        self.iter()
    }
}

impl<'a> Extend<OutputRef<'a>> for Outputs {
    fn extend<I: IntoIterator<Item = OutputRef<'a>>>(&mut self, outputs: I) {
        outputs.into_iter().for_each(|output| self.push(output));
    }
}

impl Extend<Output> for Outputs {
    fn extend<I: IntoIterator<Item = Output>>(&mut self, outputs: I) {
        outputs.into_iter().for_each(|output| self.push(output.view()));
    }
}

impl<T> FromIterator<T> for Outputs
where
    Outputs: Extend<T>,
{
    fn from_iter<I: IntoIterator<Item = T>>(outputs: I) -> Outputs {
        let mut all = Outputs::new();
        all.extend(outputs);
        all
    }
}

impl From<&[Output]> for Outputs {
    fn from(outputs: &[Output]) -> Outputs {
        let mut all = Outputs::with_capacity(outputs.iter().map(|it| it.size() + 8).sum());
        all.extend(outputs.iter().map(Output::view));
        all
    }
}

impl From<Vec<Output>> for Outputs {
    fn from(outputs: Vec<Output>) -> Outputs {
        Outputs::from(&outputs[..])
    }
}

impl<const N: usize> From<[Output; N]> for Outputs {
    fn from(outputs: [Output; N]) -> Outputs {
        Outputs::from(&outputs[..])
    }
}

impl PartialEq<Vec<Output>> for Outputs {
    fn eq(&self, others: &Vec<Output>) -> bool {
        self.iter().eq(others.iter().map(Output::view))
    }
}

impl<const N: usize> PartialEq<[Output; N]> for Outputs {
    fn eq(&self, others: &[Output; N]) -> bool {
        self.iter().eq(others.iter().map(Output::view))
    }
}

impl<'de> Deserialize<'de> for Outputs {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Outputs, D::Error> {
        struct List;

        impl<'de> de::Visitor<'de> for List {
            type Value = Outputs;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a list of outputs")
            }

            fn visit_seq<A: de::SeqAccess<'de>>(self, mut list: A) -> Result<Outputs, A::Error> {
                let mut outputs = Outputs::new();
                while let Some(output) = list.next_element::<Output>()? {
                    outputs.push(output.view());
                }
                Ok(outputs)
            }
        }

        deserializer.deserialize_seq(List)
    }
}
