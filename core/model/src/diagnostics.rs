//! What the core records for operators: events, request timings and crash context.

pub mod activity;
pub mod event;
pub mod request_stage;
