//! Whether the lab takes unidentified spectra, and in which format it writes a deposit.

use api::Problem;
use axum::http::StatusCode;
use library::LogLevel;
use search::Permission;

use super::context::CuratorApi;
use crate::machine::Refusal;

/// Replacements have the same condition: the mesh and all the lab's nodes are of level 17.
pub fn log_level(api: &CuratorApi) -> LogLevel {
    let is_upgraded = api.driver.query(|machine| machine.refuse_replacing()).is_ok();
    if is_upgraded { LogLevel::Seventeen } else { LogLevel::Sixteen }
}

/// Fails with the step to take, unless the lab takes them now.
pub fn check_taken(api: &CuratorApi) -> Result<(), Problem> {
    let is_undecided = api.access.with(|access| {
        access.policy.everyone != Permission::Trusted && access.policy.sightings().is_none()
    });
    let (status, reason) = match api.driver.query(|machine| machine.refuse_replacing()) {
        Err(Refusal::LevelTooLow) => (
            StatusCode::CONFLICT,
            "they need level 17; ask the mesh's administrator to run `spectramesh admin raise-level`",
        ),
        Err(Refusal::PeerTooOld) => {
            (StatusCode::CONFLICT, "another of its nodes runs release 0.4; upgrade that first")
        }
        Err(_) => (
            StatusCode::SERVICE_UNAVAILABLE,
            "another of its nodes has not answered since the upgrade, and may run release 0.4; \
             start that, or take it out of `peers`",
        ),
        Ok(()) if is_undecided => (
            StatusCode::CONFLICT,
            "nobody has reviewed them, and a sighting can show a patient's variant. First choose \
             who gets the lab's sightings, with `spectramesh policy sightings everyone`, `trusted` \
             or `off`",
        ),
        Ok(()) => return Ok(()),
    };
    Err(Problem::new(status, format!("the lab takes no unidentified spectra yet, since {reason}")))
}
