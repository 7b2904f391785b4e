//! Running a mesh: its authority, invitations and the registrar that honours them, and its status.

mod acts;
mod calls_under_way;
mod conduct;
mod diagnosis;
mod doctor;
mod early_invitations;
mod exporter;
mod files;
mod folder;
mod founding;
mod gaps;
mod given_tokens;
mod https;
mod intake;
mod invitation;
mod invitation_list;
mod join;
mod lab_ids;
mod lab_intake;
mod login;
mod login_records;
mod lost_keys;
mod mesh_metrics;
mod moved_replicas;
mod overview;
mod peer_count;
mod people;
mod placement;
mod purpose;
mod registrar;
mod releases;
mod researchers;
mod revoking;
mod row_faults;
mod spreading;
mod tree;
mod unbinding;
mod unconfirmed;

pub use acts::{Act, ActLog};
pub use diagnosis::{Diagnosis, Finding, LabNode, span};
pub use doctor::{Examination, examine};
pub use exporter::Exporter;
pub use folder::{AdminFolder, Settings};
pub use founding::{FoundedNode, Founding, found};
pub use intake::{Extension, Intake, IntakeReport, TakenNames};
pub use invitation::{Invitation, Invited};
pub use invitation_list::{InvitationLine, InvitationState};
pub use join::{JoinOutcome, Joined, Move, join};
pub use lab_intake::{LabIntake, LabOutcome, LabReport};
pub use overview::{LabLine, NodeLine, Overview, ReplicaLine};
pub use people::moment;
pub use placement::Placement;
pub use purpose::{InvitationTerms, Purpose};
pub use registrar::serve;
pub use releases::{NodeRelease, Releases};
pub use tree::Draining;
pub use unbinding::Unbinding;
pub use unconfirmed::Unconfirmed;

/// A bearer token, of which only the hash is ever stored.
pub struct Token {
    pub secret: String,
    pub hash: [u8; 32],
}

impl Token {
    pub fn generate() -> Token {
        Token::of(blake3::Hash::from(rand::random::<[u8; 32]>()).to_string())
    }

    fn of(secret: String) -> Token {
        Token { hash: directory::token_hash(&secret), secret }
    }

    /// As a lab's configuration lists it.
    pub fn hash_in_hex(&self) -> String {
        blake3::Hash::from(self.hash).to_string()
    }
}
