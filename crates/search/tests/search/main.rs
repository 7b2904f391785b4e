//! The parts of a search, through their public interfaces. `simulation` and `overload` run whole meshes.

mod budgets;
mod cancel;
mod changing_pins;
mod choice_of_path;
mod clock_slips;
mod compact_replies;
mod costly_requests;
mod cut_off_gateway;
mod decisions;
mod early_deadline;
mod extra_work;
mod full_leaf;
mod guessing;
mod held_requests;
mod known_pins;
mod large_lookups;
mod late_links;
mod leaf;
mod long_texts;
mod lying_lab;
mod overdue;
mod quota;
mod reasons;
mod renumbering;
mod returning_node;
mod wire;
