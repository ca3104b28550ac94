//! What each shape of field looks like as a column.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use tablestack_schema::{Cell, Kind, Row, SECRET};

#[derive(Serialize, Deserialize)]
struct Time(u64);

#[derive(Serialize, Deserialize)]
struct Id(u64);

#[derive(Serialize, Deserialize)]
enum State {
    NotReady,
    Failed(String),
    Between(u8, u8),
    RunningOn { worker: Id, since: Time, hash: [u8; 2] },
}

fn text(text: &str) -> Cell {
    Cell::Text(text.into())
}

fn column<T: Serialize + DeserializeOwned>(value: T) -> (Kind, Cell) {
    (Kind::of::<T>(), Cell::of(&value))
}

fn cells<R: Row>(row: &R) -> Vec<Cell> {
    (0..R::WIDTH).map(|column| row.cell(column)).collect()
}

#[test]
fn scalars_show_through_their_wrappers() {
    assert_eq!(column(7u8), (Kind::Integer, Cell::Integer(7)));
    assert_eq!(column(Id(u64::MAX)), (Kind::Integer, Cell::Integer(-1)));
    assert_eq!(column(Reverse(Box::new(-3i16))), (Kind::Integer, Cell::Integer(-3)));
    assert_eq!(column(Arc::new(0.5f32)), (Kind::Real, Cell::Real(0.5)));
    assert_eq!(column(None::<bool>), (Kind::Boolean, Cell::Null));
    assert_eq!(column(Some(Time(9))), (Kind::Timestamp, Cell::Timestamp(9)));
    assert_eq!(column(String::from("a\"")), (Kind::Text, text("a\"")));
    assert_eq!(column([0u8, 171]), (Kind::Text, text(r"\x00ab")));
    assert_eq!(column(1u128), (Kind::Text, text(r"\x00000000000000000000000000000001")));
    assert_eq!(column(State::NotReady), (Kind::Text, text("not_ready")));
}

#[test]
fn what_is_nested_is_json_with_the_same_leaves() {
    let running = State::RunningOn { worker: Id(u64::MAX), since: Time(9), hash: [1, 2] };
    let json = r#"{"running_on":{"worker":-1,"since":9,"hash":"\\x0102"}}"#;
    assert_eq!(column(running), (Kind::Text, text(json)));

    assert_eq!(Cell::of(&("\n\0é", 1.0, f64::NAN)), text(r#"["\n\u0000é",1.0,null]"#));

    let states = vec![State::NotReady, State::Failed("a\"".into()), State::Between(1, 2)];
    assert_eq!(Cell::of(&states), text(r#"["not_ready",{"failed":"a\""},{"between":[1,2]}]"#));
    assert_eq!(Cell::of(&BTreeMap::from([((1, 'a'), None::<u8>)])), text(r#"{"[1,\"a\"]":null}"#));
}

#[derive(Row)]
struct Place<T = u32> {
    /// Counted
    /// from zero.
    number: T,
    r#type: bool,
}

#[derive(Serialize, Row)]
struct Wide {
    #[serde(skip)]
    _cache: Vec<u8>,
    #[serde(with = "serde_bytes")]
    body: Vec<u8>,
    #[column(secret)]
    pin: u32,
}

#[derive(Row)]
struct Outer {
    #[column(flatten)]
    place: Option<triomphe::Arc<Place>>,
    #[column(flatten)]
    nothing: (),
    #[column(flatten)]
    wide: Box<Wide>,
}

#[test]
fn fields_are_flattened_skipped_and_masked() {
    let columns: Vec<_> = Outer::columns().iter().map(|it| (it.name, it.kind, it.doc)).collect();
    let expected = [
        ("number", Kind::Integer, "Counted from zero."),
        ("type", Kind::Boolean, ""),
        ("body", Kind::Text, ""),
        ("pin", Kind::Text, ""),
    ];
    assert_eq!(columns, expected);

    let wide = Box::new(Wide { _cache: vec![], body: vec![255], pin: 1234 });
    let mut row = Outer { place: None, nothing: (), wide };
    assert_eq!(cells(&row), [Cell::Null, Cell::Null, text(r"\xff"), text(SECRET)]);
    row.place = Some(Place { number: 4, r#type: true }.into());
    assert_eq!(cells(&row)[..2], [Cell::Integer(4), Cell::Boolean(true)]);
}

#[derive(Deserialize)]
struct Pin(u32);

impl Serialize for Pin {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.serialize_str(SECRET) } else { to.serialize_u32(self.0) }
    }
}

#[test]
fn a_type_masks_itself_at_any_depth() {
    assert_eq!(Cell::of(&vec![Some(Pin(1234))]), text(r#"["<secret>"]"#));
    assert_eq!(Cell::of(&Pin(1234)).fitted_to(Kind::of::<Pin>()), Cell::Null);
    assert_eq!(Cell::Integer(5).fitted_to(Kind::Text), text("5"));
}
