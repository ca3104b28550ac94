//! One declaration gives the catalog, scans, checkpoints and deltas, also when its type is erased.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tablestack_tables::{
    AnyTables, Array, CatalogError, Cell, DeltaWriter, Fold, MemoryPages, Persist, Portion, Row, Sample,
    Scan, Shared, Sweep, Table, Tables, Tree, View, catalog, weigh_unpacking,
};

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Row)]
struct Shelf {
    aisle: u32,
    level: u32,
}

#[derive(Clone, Default, Serialize, Deserialize, Row)]
struct Item {
    label: String,
}

impl Item {
    fn exists(&self) -> bool {
        !self.label.is_empty()
    }
}

#[derive(Clone, Default, Tables)]
struct Stock {
    /// What is for sale.
    #[table(name = "items", key(number), filter = Item::exists)]
    dense: Array<Item>,
    #[table(name = "items", key(number))]
    strays: Tree<u32, Item>,
}

#[derive(Clone, Default, Tables)]
#[variables(name = "shops")]
struct Shop {
    #[tables]
    stock: Stock,
    sales: u64,
}

impl Fold for Shop {
    type Summary = u64;

    fn summary(&self) -> &u64 {
        &self.sales
    }
}

/// The whole firm.
#[derive(Clone, Default, Tables)]
struct RetailChain {
    #[table(key(.., day), value(count, note))]
    counts: Tree<(Shelf, u16), (u32, String)>,
    #[table(key(..))]
    empty_shelves: Tree<Shelf, ()>,
    #[table(key(clerk), secret(pin))]
    pins: Tree<String, u32>,
    #[tables(key(shop))]
    shops: BTreeMap<u32, Shared<Shop>>,
    #[scratch]
    touched: Vec<u32>,
    #[column(flatten)]
    busiest: Option<Shelf>,
    #[column(secret)]
    delta: u64,
}

fn shop(items: u32) -> Shared<Shop> {
    let mut shop = Shop { sales: items.into(), ..Shop::default() };
    (0..items).for_each(|number| shop.stock.dense.edit(number).label = format!("{number:0>100}"));
    shop.stock.strays.insert(u32::MAX, Item { label: "stray".into() });
    shop.into()
}

fn chain() -> RetailChain {
    let mut chain = RetailChain { delta: 42, touched: vec![1], ..RetailChain::default() };
    chain.counts.insert((Shelf { aisle: 1, level: 2 }, 3), (4, "dusty".into()));
    chain.pins.insert("ada".into(), 1234);
    chain.shops.extend([(7, shop(2)), (8, shop(1))]);
    chain.shops.values_mut().for_each(Shared::fold);
    chain
}

fn table(name: &str) -> Table {
    RetailChain::default().tables().into_iter().find(|table| table.name == name).unwrap()
}

fn all_rows(tables: &dyn AnyTables, name: &str) -> Vec<Vec<Cell>> {
    let table = &table(name);
    let columns = &(0..table.columns.len()).collect::<Vec<_>>();
    tables.scan(Scan { table, columns, equal: &[], portion: Portion::WHOLE }).collect()
}

macro_rules! row {
    ($($value:expr),+) => { vec![$(Cell::of(&$value)),+] };
}

#[test]
fn the_catalog_has_every_table_once() {
    let outline = |table: &Table| {
        let columns: Vec<_> = table.columns.iter().map(|column| column.name).collect();
        format!("{}({}) {}", table.name, columns.join(" "), table.doc)
    };
    let expected = [
        "retail_chain(aisle level delta) The whole firm.",
        "counts(aisle level day count note) ",
        "empty_shelves(aisle level) ",
        "pins(clerk pin) ",
        "shops(shop sales) ",
        "items(shop number label) What is for sale.",
    ];
    assert_eq!(catalog([&chain() as _]).unwrap().iter().map(outline).collect::<Vec<_>>(), expected);
}

#[test]
fn the_catalog_refuses_names_that_clash() {
    #[derive(Clone, Default, Tables)]
    struct Clashing {
        #[table(key(id))]
        clashing: Tree<u32, ()>,
        count: u32,
    }
    #[derive(Clone, Default, Tables)]
    struct Repeating {
        #[table(key(label))]
        items: Tree<String, Item>,
    }
    #[derive(Clone, Default, Tables)]
    struct Reserving {
        partition_id: u32,
    }
    let error = |group: &dyn AnyTables| catalog([group]).unwrap_err();
    assert_eq!(error(&Clashing::default()), CatalogError::RepeatedTable("clashing"));
    assert_eq!(
        error(&Repeating::default()),
        CatalogError::RepeatedColumn { table: "items", column: "label" }
    );
    assert_eq!(error(&Reserving::default()), CatalogError::ReservedColumn("reserving"));
    assert_eq!(catalog([&Stock::default() as &dyn AnyTables; 2]), Err(CatalogError::RepeatedTable("items")));
}

#[test]
fn a_scan_shows_keys_values_and_variables() {
    let chain = chain();
    assert_eq!(all_rows(&chain, "retail_chain"), [row![(), (), "<secret>"]]);
    assert_eq!(all_rows(&chain, "counts"), [row![1, 2, 3, 4, "dusty"]]);
    assert_eq!(all_rows(&chain, "pins"), [row!["ada", "<secret>"]]);
    assert_eq!(all_rows(&chain, "shops"), [row![7, 2], row![8, 1]]);
    assert_eq!(all_rows(&chain, "items").len(), 5);
    assert!(all_rows(&Stock::default(), "pins").is_empty());
}

#[test]
fn a_scan_unfolds_only_the_groups_that_it_needs() {
    let chain = chain();
    assert_eq!(weigh_unpacking(|| all_rows(&chain, "pins")).1, 0);

    let equal = &[(0, Cell::Integer(8)), (2, Cell::of("stray"))];
    let scan = Scan { table: &table("items"), columns: &[1, 0], equal, portion: Portion::WHOLE };
    assert_eq!(chain.scan(scan).collect::<Vec<_>>(), [row![u32::MAX, 8]]);
    assert_eq!(weigh_unpacking(|| chain.shops[&8].sales).1, 0);
    assert_ne!(weigh_unpacking(|| chain.shops[&7].sales).1, 0);
}

#[test]
fn portions_have_each_row_once_and_share_the_unpacking() {
    let mut chain = chain();
    chain.shops.extend((100..300).map(|number| (number, shop(20))));
    chain.shops.values_mut().for_each(Shared::fold);
    chain.shops.insert(1, shop(80_000));
    let mut erased: Box<dyn AnyTables> = Box::new(chain.clone());
    assert!(Sweep::default().step_with(usize::MAX, |sweep| erased.pack(sweep)));

    for name in ["items", "shops", "retail_chain", "counts"] {
        let table = &table(name);
        let mut found = Vec::new();
        for view in View::portions(&erased, usize::MAX) {
            assert_ne!(view.portion, Portion::WHOLE);
            let scan = Scan { table, columns: &[0, 1], equal: &[], portion: view.portion };
            let ((), unpacked) = weigh_unpacking(|| found.extend(view.tables.scan(scan)));
            assert!(unpacked < view.bytes * 3 / 2, "{unpacked} of {}", view.bytes);
        }
        let sorted = |rows: Vec<Vec<Cell>>| {
            let mut keys: Vec<_> = rows.iter().map(|row| format!("{:?}", &row[..2])).collect();
            keys.sort();
            keys
        };
        assert!(sorted(found) == sorted(all_rows(&chain, name)), "{name}");
    }
}

#[test]
fn erased_tables_go_through_checkpoints_and_deltas() {
    let earlier: Box<dyn AnyTables> = Box::new(chain());
    let mut disk = MemoryPages::default();
    disk.save(&earlier);
    let mut copy: Box<dyn AnyTables> = Box::new(RetailChain::default());
    disk.load_into(&mut copy).unwrap();
    assert_eq!(copy.digest(), earlier.digest());
    assert!(copy.downcast_ref::<RetailChain>().unwrap().touched.is_empty());
    assert!(copy.downcast_ref::<Stock>().is_none());

    let mut later = earlier.clone();
    let chain: &mut RetailChain = later.downcast_mut().unwrap();
    chain.delta += 1;
    chain.shops.insert(9, shop(3));
    assert_ne!(later.digest(), earlier.digest());

    let mut never_in_parts = |_| {};
    let mut writer = DeltaWriter::new(usize::MAX, usize::MAX, &mut never_in_parts);
    later.diff(&earlier, &mut writer);
    copy.downcast_mut::<RetailChain>().unwrap().touched.push(5);
    let copy = copy.with_delta(&mut writer.finish().unwrap()).unwrap();
    assert_eq!(copy.digest(), later.digest());
    assert_eq!(Sample::of(&copy, 0, usize::MAX), Sample::of(&later, 0, usize::MAX));
    assert_eq!(copy.downcast_ref::<RetailChain>().unwrap().touched, [5]);
}
