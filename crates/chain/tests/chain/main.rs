//! What the chain's types must accept and refuse. The tables of cases also make up `docs/vectors.json`.

mod addresses;
mod arbitrary;
mod attacks;
mod balances;
mod certificates;
mod encodings;
mod epochs;
mod evidence;
mod fixture;
mod genesis;
mod halves;
mod history;
mod intents;
mod later_protocols;
mod money;
mod receipts;
mod registers;
mod requests;
mod retirement;
mod retirement_edges;
mod schedule;
mod slots;
mod succession;
mod time;
mod timeline;
mod vectors;
