//! The laboratory: runs a scenario against the network and judges what clients saw.
