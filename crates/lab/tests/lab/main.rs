//! A lab's nodes, through their public interface. `simulation` runs them under random faults.

mod asking_peers;
mod busy_peer;
mod former_self;
mod health;
mod hints;
mod hung_peer;
mod lost_index;
mod lost_list;
mod notices;
mod numbering;
mod old_lab;
mod policy;
mod refused_copy;
mod settling;
mod slow_index;
mod two_readings;
mod unknown_lab;
