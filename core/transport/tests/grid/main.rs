//! Whole networks of transports, from 3 nodes to 1,000.

mod faults;
mod layouts;
mod limits;
mod links;
mod lossy;
mod network;
mod news;
mod pages;
mod relays;
mod three_nodes;
mod traffic;
