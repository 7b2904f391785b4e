//! What administrators and labs' operators do, through the commands, on real processes.

#[path = "../common/certificates.rs"]
mod certificates;
mod files;
mod held_files;
mod hostile_labs;
mod intake;
mod joining;
mod lab_intake;
mod lost_keys;
mod metrics;
mod names;
mod obeyed_flags;
mod operator;
mod rejoining;
mod restored_folder;
mod revoking;
mod watched_folder;
mod watching;
