//! The rules that several kinds of commands share.

use crate::DirectoryError;

pub const MAX_ADMIN_REQUEST: usize = 1 << 20;
pub(super) const MAX_MEMBER_NAME: usize = 64;

pub(super) fn require(holds: bool, otherwise: impl ToString) -> Result<(), DirectoryError> {
    if holds { Ok(()) } else { Err(DirectoryError::Invalid(otherwise.to_string())) }
}

/// The rule for the names of labs, researchers and groups.
pub fn check_name(name: &str) -> Result<(), DirectoryError> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.@".contains(&byte);
    require(
        (1..=MAX_MEMBER_NAME).contains(&name.len()) && name.bytes().all(allowed),
        format_args!("a name has 1 to {MAX_MEMBER_NAME} letters, digits or any of - _ . @"),
    )
}
