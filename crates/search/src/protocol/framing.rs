//! What the frames of both directions have in common.

use serde::Serialize;

/// How a frame of messages begins, unlike a piece or a notice. Its version is that of its link.
pub(super) const MESSAGES: u8 = 24;
/// In a lab's frame, beside its hits and its outline. An honest message takes about 12 of them.
pub(super) const MAX_LAB_FIELD_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WireError {
    #[error("the peer sent a malformed frame")]
    Malformed,
    #[error("a lab's frame may hold {MAX_LAB_FIELD_BYTES} bytes beside its hits and its outline")]
    LongLists,
}

impl From<postcard::Error> for WireError {
    fn from(_: postcard::Error) -> Self {
        WireError::Malformed
    }
}

pub(super) fn append(frame: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::to_extend(value, frame).expect("messages have known lengths")
}

pub(super) fn body(frame: &[u8]) -> Result<&[u8], WireError> {
    frame.strip_prefix(&[MESSAGES]).ok_or(WireError::Malformed)
}
