//! What administrators and labs' operators do, through the commands, on real processes.

mod files;
mod hostile_labs;
mod joining;
mod operator;
mod revoking;
mod watching;
