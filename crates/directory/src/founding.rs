//! The era in which the registrar first admitted a lab. While that lasts and the lab is unconfirmed,
//! it has never had a deposit, so it need not wait for its last node.
//!
//! The registrar notes it in a line after the first certificate of each of the lab's nodes.

use net::NetConfig;

use crate::Era;

const LABEL: &str = "Its lab was founded in era ";

pub fn add_to(certificate: &str, era: Era) -> String {
    format!("{certificate}{LABEL}{}\n", era.number())
}

/// Nothing if the node was certified in another way, or its certificate has been renewed.
pub fn era_of(files: &NetConfig) -> Option<Era> {
    let text = std::fs::read_to_string(&files.certificate).ok()?;
    text.lines().find_map(|line| line.strip_prefix(LABEL)?.parse().ok()).map(Era::numbered)
}
