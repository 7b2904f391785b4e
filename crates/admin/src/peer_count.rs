//! How `join` tells the registrar how many peers the node lists: in a line before its request for a
//! certificate.

const LABEL: &str = "Peers: ";

pub(crate) fn attach(peers: usize, request: &str) -> String {
    format!("{LABEL}{peers}\n{request}")
}

/// The count, and the request alone.
pub(crate) fn detach(text: &str) -> Option<(usize, &str)> {
    let (peers, request) = text.strip_prefix(LABEL)?.split_once('\n')?;
    Some((peers.parse().ok()?, request))
}
