//! Three releases of one message: without extensions, with one, and with three.

use bytes::Bytes;
use epochwall_encoding::{DecodeError, Encoded, Extension, decode, encode};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct FirstItem(u32, String);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct SecondItem(u32, Extension<u64, 7>, String);

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct ThirdItem(Extension<(bool, Extension<u8, 9>), 8>, u32, Extension<u64, 7>, String);

fn build_third_items() -> Vec<ThirdItem> {
    vec![
        ThirdItem(Extension::new((true, Extension::new(3))), 1, Extension::NONE, "a".into()),
        ThirdItem(Extension::NONE, 2, Extension::new(20), "b".into()),
        ThirdItem(Extension::new((false, Extension::NONE)), 3, Extension::new(30), "c".into()),
    ]
}

fn build_first_items() -> Vec<FirstItem> {
    vec![FirstItem(1, "a".into()), FirstItem(2, "b".into()), FirstItem(3, "c".into())]
}

#[test]
fn nested_and_repeated_extensions_round_trip() {
    assert_eq!(decode::<Vec<ThirdItem>>(&encode(&build_third_items())).unwrap(), build_third_items());
}

#[test]
fn reader_skips_unknown_tags() {
    let items: Vec<SecondItem> = decode(&encode(&build_third_items())).unwrap();
    assert_eq!(items.iter().map(|item| *item.1).collect::<Vec<_>>(), [None, Some(20), Some(30)]);
    assert_eq!(decode::<Vec<FirstItem>>(&encode(&build_third_items())).unwrap(), build_first_items());
}

#[test]
fn base_is_the_earlier_encoding() {
    let earlier = postcard::to_stdvec(&build_first_items()).unwrap();
    assert_eq!(Encoded::new(&build_third_items()).into_base(), earlier);
    let items: Vec<ThirdItem> = decode(&earlier).unwrap();
    assert!(items.iter().all(|item| item.0.is_none() && item.2.is_none()));
    assert_eq!(encode(&items), earlier);
}

#[test]
fn data_that_resembles_a_trailer_stays_data() {
    let imitation = Bytes::from(encode(&Extension::<u64, 7>::new(5)));
    let value = (Extension::<u64, 7>::NONE, imitation);
    assert_eq!(decode::<(Extension<u64, 7>, Bytes)>(&encode(&value)).unwrap(), value);
}

#[test]
fn nested_encoding_keeps_its_trailer_outside_the_base() {
    let inner = Encoded::new(&build_third_items());
    assert_eq!(decode::<Encoded>(&encode(&inner)).unwrap(), inner);
    let base: Bytes = postcard::from_bytes(&Encoded::new(&inner).into_base()).unwrap();
    assert_eq!(base, inner.into_base());
}

#[test]
fn damaged_trailer_is_an_error() {
    let encoded = Encoded::new(&build_third_items());
    for length in encoded.clone().into_base().len() + 1..encoded.len() {
        assert!(matches!(decode::<Vec<ThirdItem>>(&encoded[..length]), Err(DecodeError::TrailingBytes(_))));
    }
    assert!(decode::<Extension<bool, 7>>(&encode(&Extension::<u64, 7>::new(300))).is_err());
}

#[test]
fn other_serializers_fail() {
    assert!(postcard::to_stdvec(&build_third_items()).is_err());
    assert!(postcard::from_bytes::<SecondItem>(&[1, 0]).is_err());
}
