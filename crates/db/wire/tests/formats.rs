use serde::{Deserialize, Serialize};
use tablestack_wire::codec::Encoded;
use tablestack_wire::format::OtherFormat;
use tablestack_wire::{Format, Since};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Order {
    Pay {
        #[serde(with = "Since::<12>")]
        reference: String,
        amount: u8,
    },
}

#[test]
fn an_encoded_value_keeps_its_format() {
    let order = |reference: &str| Order::Pay { reference: reference.into(), amount: 3 };
    let old = Format(11).during(|| Encoded::new(&order("rent")));
    let new = Encoded::new(&order("rent"));
    assert_eq!(old.decode(), Ok(order("")));
    assert_eq!(Format(11).during(|| new.decode()), Ok(order("rent")));
    assert!(Format(Format::CURRENT.0 + 1).during(|| Encoded::new(&order(""))).decode().is_err());
}

#[test]
fn a_panic_restores_the_format() {
    let before = Format::in_force();
    std::panic::catch_unwind(|| Format(11).during(|| panic!("on purpose"))).unwrap_err();
    assert_eq!(Format::in_force(), before);
}

#[test]
fn only_the_formats_from_the_oldest_to_the_current_are_read() {
    let (older, newer) = (Format(Format::OLDEST.0 - 1), Format(Format::CURRENT.0 + 1));
    assert_eq!(Format::OLDEST.check().and(Format::CURRENT.check()), Ok(()));
    assert_eq!(older.check(), Err(OtherFormat::TooOld(older)));
    assert_eq!(newer.check(), Err(OtherFormat::TooNew(newer)));
}

#[test]
fn each_old_format_is_refused_with_advice_that_works_for_it() {
    for (format, advice) in [(6, "new cluster"), (7, "new cluster"), (8, "4637c3a"), (10, "4637c3a")] {
        assert!(Format(format).check().unwrap_err().to_string().contains(advice), "{format}");
    }
}
