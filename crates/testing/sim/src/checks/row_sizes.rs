//! No row grows with the job. A page is packed, copied and sent whole, so one long row makes all its neighbours dear.

use crate::promise::INVARIANTS;
use std::sync::LazyLock;
use tablestack_engine::Database;
use tablestack_kernel::OS;

use tablestack_sim_core::record::ensure;
use tablestack_tables::{Cell, Portion, Scan, Table};

/// The longest that a row may be, as SQL shows it. A [throng](crate::workloads::giants) in one row would be longer.
const ROW_BYTES: usize = 48 << 10;
/// These columns do not count. They have a fixed size, or are as long as what one task, call or worker has brought, which a
/// limit bounds.
const LIMITED: &[(&str, &[&str])] = &[
    ("namespace", &["missed", "lent_ahead"]),
    ("parked_transactions", &["purpose", "keys", "trails"]),
    ("scheduler", &["requests"]),
    ("sessions", &["leases"]),
    ("spread_directories", &["staying"]),
    ("tasks", &["work", "reads", "receivers", "trails"]),
];

static CATALOG: LazyLock<Vec<Table>> = LazyLock::new(|| OS.catalog());

pub(super) fn check_row_sizes(database: &Database) {
    for table in CATALOG.iter() {
        let limited = LIMITED.iter().find(|it| it.0 == table.name).map_or(&[][..], |it| it.1);
        let counts = |&column: &usize| !limited.contains(&table.columns[column].name);
        let columns = Vec::from_iter((0..table.columns.len()).filter(counts));
        for row in database.scan(Scan { table, columns: &columns, equal: &[], portion: Portion::WHOLE }) {
            let sizes = row.iter().map(|cell| if let Cell::Text(text) = cell { text.len() } else { 8 });
            let (bytes, longest) = (sizes.clone().sum::<usize>(), sizes.zip(&columns).max());
            let (name, column) = (table.name, longest.map_or("", |(_, &it)| table.columns[it].name));
            ensure!(INVARIANTS, bytes <= ROW_BYTES, "a row of {name} has {bytes} bytes, most in {column}");
        }
    }
}
