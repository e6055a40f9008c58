//! The public form of a rule in self-describing formats (JSON, YAML).

use std::fmt;

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, IgnoredAny, MapAccess, SeqAccess, Visitor},
    ser::SerializeMap,
};
use smol_str::{SmolStr, format_smolstr};

use crate::{
    PortRange, Reference, Rule,
    error::quote,
    fields::{Field, MAX_KEYS_PER_OBJECT, RuleFields, Value},
    protocol,
};

struct Displayed<T>(T);

impl<T: fmt::Display> Serialize for Displayed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

/// Emits the canonical form: fields that match anything are omitted.
impl Serialize for Rule {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut map = serializer.serialize_map(None)?;
        map.serialize_entry(Field::Id.get_name(), &self.id)?;
        map.serialize_entry(Field::Priority.get_name(), &self.priority)?;
        map.serialize_entry(Field::Direction.get_name(), &self.direction)?;
        map.serialize_entry(Field::Action.get_name(), &self.action)?;
        if let Some(number) = self.protocol {
            match protocol::get_name(number).filter(|_| !self.has_icmp_family_mismatch()) {
                Some(name) => map.serialize_entry(Field::Protocol.get_name(), name)?,
                None => map.serialize_entry(Field::Protocol.get_name(), &number)?,
            }
        }
        for ([prefix_field, set_field, group_field], prefix, reference) in [
            (Field::SOURCES, self.source, &self.source_reference),
            (Field::DESTINATIONS, self.destination, &self.destination_reference),
        ] {
            if let Some(prefix) = prefix {
                map.serialize_entry(prefix_field.get_name(), &Displayed(prefix))?;
            }
            match reference {
                Some(Reference::Set(id)) => map.serialize_entry(set_field.get_name(), id)?,
                Some(Reference::Group(id)) => map.serialize_entry(group_field.get_name(), id)?,
                None => {}
            }
        }
        for (port_field, icmp_field, range) in [
            (Field::SourcePorts, Field::IcmpType, self.source_ports),
            (Field::DestinationPorts, Field::IcmpCode, self.destination_ports),
        ] {
            if self.protocol.is_some_and(protocol::is_icmp) && range.first == range.last {
                map.serialize_entry(icmp_field.get_name(), &range.first)?;
            } else if range != PortRange::ANY {
                map.serialize_entry(port_field.get_name(), &Displayed(range))?;
            }
        }
        if let Some(description) = &self.description {
            map.serialize_entry(Field::Description.get_name(), description.as_str())?;
        }
        if self.is_logged {
            map.serialize_entry(Field::Log.get_name(), &true)?;
        }
        map.end()
    }
}

impl<'de> Deserialize<'de> for Rule {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        RuleFields::deserialize(deserializer)?.validate().map_err(de::Error::custom)
    }
}

impl<'de> Deserialize<'de> for RuleFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FieldsVisitor)
    }
}

struct FieldsVisitor;

impl<'de> Visitor<'de> for FieldsVisitor {
    type Value = RuleFields;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a rule object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<RuleFields, A::Error> {
        let mut fields = RuleFields::default();
        for _ in 0..=MAX_KEYS_PER_OBJECT {
            let Some(key) = map.next_key()? else { return Ok(fields) };
            let value = map.next_value()?;
            match key {
                Key::Known(field) => fields.insert(field, value),
                Key::Unknown(quoted_name) => fields.insert_unknown(&quoted_name, &value),
            }
        }
        Err(de::Error::custom(format_args!("a rule has more than {MAX_KEYS_PER_OBJECT} fields")))
    }
}

enum Key {
    Known(Field),
    Unknown(String),
}

impl<'de> Deserialize<'de> for Key {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct KeyVisitor;
        impl Visitor<'_> for KeyVisitor {
            type Value = Key;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("a field name")
            }

            fn visit_str<E: de::Error>(self, name: &str) -> Result<Key, E> {
                Ok(Field::from_name(name).map_or_else(|| Key::Unknown(quote(name)), Key::Known))
            }
        }
        deserializer.deserialize_identifier(KeyVisitor)
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor)
    }
}

/// Accepts every type, so that a type error is reported with the rule's id and the field's name.
struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a string or an integer")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Value, E> {
        Ok(Value::Text(SmolStr::new(text)))
    }

    fn visit_u64<E: de::Error>(self, number: u64) -> Result<Value, E> {
        Ok(Value::Integer(number))
    }

    fn visit_i64<E: de::Error>(self, number: i64) -> Result<Value, E> {
        Ok(u64::try_from(number).map_or_else(|_| Value::Other(format_smolstr!("{number}")), Value::Integer))
    }

    fn visit_f64<E: de::Error>(self, number: f64) -> Result<Value, E> {
        Ok(Value::Other(format_smolstr!("{number:?}")))
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<Value, E> {
        Ok(Value::Boolean(value))
    }

    fn visit_unit<E: de::Error>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_none<E: de::Error>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, sequence: A) -> Result<Value, A::Error> {
        IgnoredAny.visit_seq(sequence).map(|_| Value::Other("[...]".into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<Value, A::Error> {
        IgnoredAny.visit_map(map).map(|_| Value::Other("{...}".into()))
    }
}
