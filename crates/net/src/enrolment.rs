//! What a node and the mesh's registrar say to each other.

use serde::{Deserialize, Serialize};

pub const MAX_MESSAGE: usize = 64 << 10;

/// In place of a request for a certificate, this asks for the replicas' own addresses, as a list in
/// JSON.
pub const WHERE_ARE_THE_REPLICAS: &str = "Where are the replicas?";

/// The caller's certificate says what is asked: a guest's to join, and any other's to be renewed.
#[derive(Serialize, Deserialize)]
pub struct SignRequest {
    /// In PEM. It holds the public key alone.
    pub request: String,
}

/// The certificate in PEM, or why there is none.
pub type SignReply = Result<String, String>;
