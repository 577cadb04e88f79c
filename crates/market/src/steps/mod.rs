//! Steps that several commands share. Each carries out what one part has decided, in all the others.

mod finality;
mod offer;
mod settle;
