//! How `join` tells the registrar how many peers the node lists: in a line before its request for a
//! certificate. PEM allows such text, so a registrar of 0.3.0 passes over it.

const LABEL: &str = "Peers: ";

pub(crate) fn attach(peers: usize, request: &str) -> String {
    format!("{LABEL}{peers}\n{request}")
}

/// The count, which releases up to 0.3.0 do not send, and the request alone.
pub(crate) fn detach(text: &str) -> (Option<usize>, &str) {
    let parts = text.strip_prefix(LABEL).and_then(|rest| rest.split_once('\n'));
    parts.map_or((None, text), |(peers, request)| (peers.parse().ok(), request))
}
