//! What a comparison of integers means, for the steps and for the locks alike.

use tallyport_model::step::TestRef;

/// The least and the most that pass a test, if it compares integers.
#[inline(always)]
pub fn bounds_of(test: TestRef) -> Option<(i128, i128)> {
    let (min, max) = (i64::MIN.into(), i64::MAX.into());
    Some(match test {
        TestRef::Less(bound) => (min, i128::from(bound) - 1),
        TestRef::AtMost(bound) => (min, bound.into()),
        TestRef::Greater(bound) => (i128::from(bound) + 1, max),
        TestRef::AtLeast(bound) => (bound.into(), max),
        _ => return None,
    })
}
