//! Any link may carry one of the directory's notices of retirements, in a frame of its own. The
//! nodes check them and pass them on. No relay sees one.

use bytes::Bytes;

/// A frame's first byte says what kind it is.
const TAG: u8 = 0xFC;

pub fn encode(notice: &[u8]) -> Bytes {
    [&[TAG], notice].concat().into()
}

/// Nothing for any other frame.
pub fn decode(frame: &[u8]) -> Option<&[u8]> {
    frame.strip_prefix(&[TAG])
}
