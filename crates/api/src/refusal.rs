//! The reasons under which a gateway counts the batches that it refuses.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Refusal {
    /// The labs have more work than they can do.
    MeshBusy,
    /// The gateway has no room for another request, or another costly one.
    GatewayFull,
    /// The researcher asks for more than their share.
    OverShare,
    /// The answer was not ready in time.
    Deadline,
    /// The gateway must read the directory first.
    Directory,
    /// The request itself took too long to arrive.
    SlowRequest,
    #[default]
    Other,
}

impl Refusal {
    pub const ALL: [Refusal; 7] = [
        Self::MeshBusy,
        Self::GatewayFull,
        Self::OverShare,
        Self::Deadline,
        Self::Directory,
        Self::SlowRequest,
        Self::Other,
    ];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::MeshBusy => "mesh_busy",
            Self::GatewayFull => "gateway_full",
            Self::OverShare => "over_share",
            Self::Deadline => "deadline",
            Self::Directory => "directory",
            Self::SlowRequest => "slow_request",
            Self::Other => "other",
        }
    }
}
