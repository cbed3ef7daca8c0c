//! The store from outside: real files, reopened after crashes and damage.

mod crashes;
mod damage;
mod folder;
mod ids;
mod reopening;
mod unfinalized;
mod world;
