//! The federation from end to end, on real processes, sockets and disks.

mod access;
mod admission;
mod benchmark;
#[path = "../common/certificates.rs"]
mod certificates;
mod costly;
mod durability;
mod exactness;
mod fixture;
mod follow;
mod gzip;
mod identify;
mod launcher;
mod lookup;
mod one_client;
mod out_of_time;
mod outage;
mod pin;
mod real_data;
mod refusals;
mod routing;
mod selection;
mod sightings;
mod slow_lab;
mod variants;
