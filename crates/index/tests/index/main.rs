//! The index through its public interface.

mod edges;
mod exactness;
mod extremes;
mod fixture;
mod hostile;
mod likely_labs;
mod storage;
