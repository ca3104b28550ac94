//! Stories about a few kernels, where the teller decides what each entry holds and when parcels arrive.

mod answers;
mod attempts;
mod copies;
mod directories_ahead;
mod growing;
mod guards;
mod late_requests;
mod lending_ahead;
mod recount;
mod restores;
mod retries;
mod shuffled_copies;
mod story;
mod submissions;
mod watches;
