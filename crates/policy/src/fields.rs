//! Validation of a rule's public fields, shared by every input format.

use std::{cell::Cell, net::IpAddr, str::FromStr};

use ipnet::IpNet;
use smol_str::SmolStr;

use crate::{
    Action, Description, Direction, Id, PortRange, Reference, Rule, RuleError, error::quote, id::ID_SYNTAX, protocol,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Field {
    Id,
    Priority,
    Direction,
    Action,
    Protocol,
    Source,
    Destination,
    SourcePorts,
    DestinationPorts,
    IcmpType,
    IcmpCode,
    SourceSet,
    DestinationSet,
    SourceGroup,
    DestinationGroup,
    Description,
    Log,
}

impl Field {
    /// In declaration order.
    pub const ALL: [(Self, &str); 17] = [
        (Self::Id, "id"),
        (Self::Priority, "priority"),
        (Self::Direction, "direction"),
        (Self::Action, "action"),
        (Self::Protocol, "protocol"),
        (Self::Source, "source"),
        (Self::Destination, "destination"),
        (Self::SourcePorts, "source_ports"),
        (Self::DestinationPorts, "destination_ports"),
        (Self::IcmpType, "icmp_type"),
        (Self::IcmpCode, "icmp_code"),
        (Self::SourceSet, "source_set"),
        (Self::DestinationSet, "destination_set"),
        (Self::SourceGroup, "source_group"),
        (Self::DestinationGroup, "destination_group"),
        (Self::Description, "description"),
        (Self::Log, "log"),
    ];

    /// The fields that limit the source: a prefix, an address set and a group. A rule has at most one of them.
    pub const SOURCES: [Self; 3] = [Self::Source, Self::SourceSet, Self::SourceGroup];
    pub const DESTINATIONS: [Self; 3] = [Self::Destination, Self::DestinationSet, Self::DestinationGroup];

    pub fn get_name(self) -> &'static str {
        Self::ALL[self as usize].1
    }

    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.iter().find(|entry| entry.1 == name).map(|entry| entry.0)
    }

    pub fn join_names() -> String {
        Self::ALL.map(|entry| entry.1).join(", ")
    }
}

thread_local! {
    static HAS_PARSED_LOGGED_RULE: Cell<bool> = const { Cell::new(false) };
}

/// Returns the result of `parse`, and whether it read a rule with `log`, in a field of any type. Release 0.3 cannot decode one.
pub fn detect_logged_rules<T>(parse: impl FnOnce() -> T) -> (T, bool) {
    HAS_PARSED_LOGGED_RULE.set(false);
    (parse(), HAS_PARSED_LOGGED_RULE.get())
}

/// Reading an object stops after this many keys, which is more than any valid one has.
pub(crate) const MAX_KEYS_PER_OBJECT: usize = 64;

/// A field's value before validation.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Value {
    Text(SmolStr),
    Integer(u64),
    Boolean(bool),
    Null,
    /// A value that no field accepts, rendered for the error message.
    Other(SmolStr),
}

impl Value {
    pub fn render(&self) -> String {
        match self {
            Self::Text(text) => quote(text),
            Self::Integer(number) => number.to_string(),
            Self::Boolean(value) => value.to_string(),
            Self::Null => "null".to_owned(),
            Self::Other(description) => description.to_string(),
        }
    }

    fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text) } else { None }
    }

    pub fn to_integer<T: TryFrom<u64> + FromStr>(&self) -> Option<T> {
        match self {
            Self::Integer(number) => T::try_from(*number).ok(),
            Self::Text(text) => parse_decimal(text),
            Self::Boolean(_) | Self::Null | Self::Other(_) => None,
        }
    }
}

/// The fields of one rule as submitted. Errors are deferred so that they can name the rule's id,
/// which may be the last field.
#[derive(Default)]
pub(crate) struct RuleFields {
    values: [Option<Value>; Field::ALL.len()],
    key_error: Option<Box<RuleError>>,
}

impl RuleFields {
    pub fn insert(&mut self, field: Field, value: Value) {
        if self.values[field as usize].is_some() {
            self.reject_key(field.get_name(), &value, || "repeated field; give it once".to_owned());
        } else {
            self.values[field as usize] = Some(value);
        }
    }

    #[cfg(feature = "files")]
    pub fn insert_named(&mut self, name: &str, value: Value) {
        match Field::from_name(name) {
            Some(field) => self.insert(field, value),
            None => self.insert_unknown(&quote(name), &value),
        }
    }

    /// Copies each field of `base` that this rule omits.
    #[cfg(feature = "files")]
    pub fn inherit(&mut self, base: &Self) {
        for (value, base_value) in self.values.iter_mut().zip(&base.values) {
            *value = value.take().or_else(|| base_value.clone());
        }
    }

    pub fn insert_unknown(&mut self, quoted_name: &str, value: &Value) {
        self.reject_key(quoted_name, value, || format!("unknown field; the fields are {}", Field::join_names()));
    }

    fn reject_key(&mut self, name: &str, value: &Value, format_reason: impl FnOnce() -> String) {
        self.key_error
            .get_or_insert_with(|| Box::new(RuleError::invalid_field(name, Some(value.render()), format_reason())));
    }

    pub fn validate(&self) -> Result<Rule, RuleError> {
        self.build_rule().map_err(|error| error.with_rule(self.get_id()))
    }

    /// Returns the id, if it is valid.
    pub fn get_id(&self) -> Option<Id> {
        parse_id(self.get_value(Field::Id)?).ok()
    }

    /// Returns the protocol number, if it is valid and not `any`.
    #[cfg(feature = "files")]
    pub fn get_protocol(&self) -> Option<u8> {
        parse_protocol(self.get_value(Field::Protocol)?).ok()?
    }

    fn build_rule(&self) -> Result<Rule, RuleError> {
        if let Some(error) = &self.key_error {
            return Err(RuleError::clone(error));
        }
        let mut rule = Rule::new(
            self.parse_required(Field::Id, parse_id)?,
            self.parse_required(Field::Priority, parse_priority)?,
            self.parse_required(Field::Direction, parse_direction)?,
            self.parse_required(Field::Action, parse_action)?,
        );
        rule.protocol = self.parse_optional(Field::Protocol, parse_protocol)?.flatten();
        rule.source = self.parse_optional(Field::Source, parse_rule_prefix)?;
        rule.destination = self.parse_optional(Field::Destination, parse_rule_prefix)?;
        rule.source_ports = self.parse_transport(rule.protocol, Field::SourcePorts, Field::IcmpType)?;
        rule.destination_ports = self.parse_transport(rule.protocol, Field::DestinationPorts, Field::IcmpCode)?;
        rule.source_reference = self.parse_reference(Field::SOURCES)?;
        rule.destination_reference = self.parse_reference(Field::DESTINATIONS)?;
        if self.get_value(Field::Description).is_some_and(|value| *value != Value::Null) {
            rule.description = self.parse_required(Field::Description, parse_description)?;
        }
        rule.is_logged = self.parse_log(rule.action)?;
        check_structure(&rule)?;
        let is_protocol_named = self.get_value(Field::Protocol).is_some_and(|value| value.to_integer::<u8>().is_none());
        if rule.has_icmp_family_mismatch() && is_protocol_named {
            let reason = "mixed address families; use icmp with IPv4 addresses and icmpv6 with IPv6 addresses";
            return Err(self.create_error(Field::Protocol, reason));
        }
        Ok(rule)
    }

    fn parse_log(&self, action: Action) -> Result<bool, RuleError> {
        if self.get_value(Field::Log).is_none() || !self.parse_required(Field::Log, parse_boolean)? {
            return Ok(false);
        }
        if action == Action::Pass {
            return Err(self.create_error(Field::Log, "a pass rule decides no flow; set log on the rule that does"));
        }
        HAS_PARSED_LOGGED_RULE.set(true);
        Ok(true)
    }

    /// `fields` is [`Field::SOURCES`] or [`Field::DESTINATIONS`].
    fn parse_reference(&self, fields: [Field; 3]) -> Result<Option<Reference>, RuleError> {
        let [_, set_field, group_field] = fields;
        let set = self.parse_optional(set_field, parse_id)?.map(Reference::Set);
        let group = self.parse_optional(group_field, parse_id)?.map(Reference::Group);
        let mut present_fields = fields.into_iter().filter(|&field| self.get_value(field).is_some());
        if let (Some(first), Some(second)) = (present_fields.next(), present_fields.next()) {
            let reason = format!("cannot be combined with {}; write one rule for each", first.get_name());
            return Err(self.create_error(second, reason));
        }
        Ok(set.or(group))
    }

    /// Parses the port field or the ICMP field that shares its range in [`Rule`].
    fn parse_transport(
        &self,
        number: Option<u8>,
        port_field: Field,
        icmp_field: Field,
    ) -> Result<PortRange, RuleError> {
        let ports = self.parse_optional(port_field, parse_ports)?;
        let icmp_value = self.parse_optional(icmp_field, parse_icmp_value)?;
        let format_protocol = || self.get_value(Field::Protocol).map_or("any (omitted)".to_owned(), Value::render);
        if ports.is_some() && !number.is_some_and(protocol::has_ports) {
            let fix = if number.is_some_and(protocol::is_icmp) {
                "use icmp_type and icmp_code"
            } else {
                "set protocol to tcp, udp or sctp, or omit the ports"
            };
            return Err(self.create_error(port_field, format!("protocol {} has no ports; {fix}", format_protocol())));
        }
        if icmp_value.is_some() && !number.is_some_and(protocol::is_icmp) {
            let reason = format!(
                "protocol {} is not ICMP; set protocol to icmp or icmpv6, or omit this field",
                format_protocol()
            );
            return Err(self.create_error(icmp_field, reason));
        }
        Ok(ports.or(icmp_value).unwrap_or(PortRange::ANY))
    }

    fn get_value(&self, field: Field) -> Option<&Value> {
        self.values[field as usize].as_ref()
    }

    fn create_error(&self, field: Field, reason: impl Into<String>) -> RuleError {
        RuleError::invalid_field(field.get_name(), self.get_value(field).map(Value::render), reason)
    }

    fn parse_required<T>(&self, field: Field, parse: impl Fn(&Value) -> Result<T, String>) -> Result<T, RuleError> {
        let value = self.get_value(field).ok_or_else(|| {
            self.create_error(field, "missing field; every rule needs id, priority, direction and action")
        })?;
        parse(value).map_err(|reason| self.create_error(field, reason))
    }

    fn parse_optional<T>(
        &self,
        field: Field,
        parse: impl Fn(&Value) -> Result<T, String>,
    ) -> Result<Option<T>, RuleError> {
        match self.get_value(field) {
            None => Ok(None),
            // An unset template variable yields null, which must not widen the rule.
            Some(Value::Null) => Err(self.create_error(field, "give a value, or omit the field to match anything")),
            Some(_) => self.parse_required(field, parse).map(Some),
        }
    }
}

/// Refuses a rule that would not match what it seems to. Stored rules are not checked, because they must stay readable.
pub(crate) fn check_input_rule(rule: &Rule) -> Result<(), RuleError> {
    for (field, prefix) in [(Field::Source, rule.source), (Field::Destination, rule.destination)] {
        if let Some(Err(reason)) = prefix.map(check_address_family) {
            let value = prefix.map(|prefix| quote(&prefix.to_string()));
            return Err(RuleError::invalid_field(field.get_name(), value, reason).with_rule(Some(rule.id.clone())));
        }
    }
    check_protocol_can_match(rule)
}

/// Refuses a protocol that stands for an IPv6 extension header, which no packet matches. Stored rules are not checked.
pub(crate) fn check_protocol_can_match(rule: &Rule) -> Result<(), RuleError> {
    let Some(number) = rule.protocol.filter(|&number| protocol::is_ipv6_extension(number)) else { return Ok(()) };
    // Of these numbers, only AH is also an IPv4 protocol. Missing IPv6 is safe only for a rule that allows.
    let is_allowing = matches!(rule.action, Action::Allow | Action::AllowStateless);
    if !rule.is_ipv6().unwrap_or(number != protocol::AH || !is_allowing) {
        return Ok(());
    }
    let reason = "this is an IPv6 extension header, and rules match the protocol that follows it; use that protocol \
                  or any, or limit the rule to IPv4 with source 0.0.0.0/0";
    let error = RuleError::invalid_field(Field::Protocol.get_name(), Some(number.to_string()), reason);
    Err(error.with_rule(Some(rule.id.clone())))
}

/// Checks what every rule in a `RuleSet` satisfies: ordered ranges, one address family, and no prefix beside a reference.
pub(crate) fn check_structure(rule: &Rule) -> Result<(), RuleError> {
    let create_error = |field: Field, value: String, reason: String| {
        Err(RuleError::invalid_field(field.get_name(), Some(quote(&value)), reason).with_rule(Some(rule.id.clone())))
    };
    for (field, range) in [(Field::SourcePorts, rule.source_ports), (Field::DestinationPorts, rule.destination_ports)] {
        if range.first > range.last {
            return create_error(
                field,
                range.to_string(),
                format!("reversed range; use {}-{}", range.last, range.first),
            );
        }
    }
    for (field, prefix, reference) in [
        (Field::Source, rule.source, &rule.source_reference),
        (Field::Destination, rule.destination, &rule.destination_reference),
    ] {
        if let (Some(prefix), Some(reference)) = (prefix, reference) {
            return create_error(field, prefix.to_string(), format!("cannot be combined with {reference}"));
        }
    }
    match (rule.source, rule.destination) {
        (Some(source), Some(destination)) if source.addr().is_ipv6() != destination.addr().is_ipv6() => {
            let reason = format!("mixed address families with source {source}; write one rule per family");
            create_error(Field::Destination, destination.to_string(), reason)
        }
        _ => Ok(()),
    }
}

/// Parses ASCII digits only; `str::parse` would also accept a sign.
pub(crate) fn parse_decimal<T: FromStr>(text: &str) -> Option<T> {
    // Leading zeros would otherwise make a valid number arbitrarily long.
    const MAX_DIGITS: usize = 32;
    (text.len() <= MAX_DIGITS && text.bytes().all(|byte| byte.is_ascii_digit())).then(|| text.parse().ok())?
}

fn parse_id(value: &Value) -> Result<Id, String> {
    let text = value.as_text().ok_or("an id is a string; put it in quotes")?;
    Id::new(text).map_err(|_| ID_SYNTAX.to_owned())
}

fn parse_description(value: &Value) -> Result<Option<Description>, String> {
    Description::parse(value.as_text().ok_or("a description is a string; put it in quotes")?)
}

fn parse_boolean(value: &Value) -> Result<bool, String> {
    match value {
        Value::Boolean(value) => Some(*value),
        _ => {
            value.as_text().filter(|text| text.len() <= "false".len()).and_then(|text| text.to_lowercase().parse().ok())
        }
    }
    .ok_or_else(|| "use true or false".to_owned())
}

fn parse_priority(value: &Value) -> Result<u32, String> {
    value.to_integer().ok_or_else(|| format!("use an integer from 0 to {}", u32::MAX))
}

fn parse_direction(value: &Value) -> Result<Direction, String> {
    let direction = Direction::ALL.into_iter().find(|direction| value.as_text() == Some(direction.as_str()));
    direction.ok_or_else(|| "use ingress or egress".to_owned())
}

fn parse_action(value: &Value) -> Result<Action, String> {
    let action = Action::ALL.into_iter().find(|action| value.as_text() == Some(action.as_str()));
    action.ok_or_else(|| "use allow, allow-stateless or deny; a fleet or operator policy can also use pass".to_owned())
}

fn parse_protocol(value: &Value) -> Result<Option<u8>, String> {
    if value.as_text() == Some("any") {
        return Ok(None);
    }
    let number = value.as_text().and_then(protocol::get_number).or_else(|| value.to_integer());
    number.map(Some).ok_or_else(|| "use tcp, udp, sctp, icmp, icmpv6, any or a number from 0 to 255".to_owned())
}

fn parse_ports(value: &Value) -> Result<PortRange, String> {
    let range = match value.as_text().and_then(|text| text.split_once('-')) {
        Some((first, last)) => {
            parse_decimal(first).zip(parse_decimal(last)).map(|(first, last)| PortRange { first, last })
        }
        None => value.to_integer().map(PortRange::single),
    };
    range.ok_or_else(|| "use one port from 0 to 65535 or one range, such as 22 or 1024-65535".to_owned())
}

fn parse_icmp_value(value: &Value) -> Result<PortRange, String> {
    let number: u8 = value.to_integer().ok_or("use an integer from 0 to 255")?;
    Ok(PortRange::single(number.into()))
}

const PREFIX_SYNTAX: &str = "use one address or one prefix, such as 10.0.0.5, 10.0.0.0/24 or 2001:db8::/32";

pub(crate) fn parse_prefix_value(value: &Value) -> Result<IpNet, String> {
    parse_prefix(value.as_text().ok_or(PREFIX_SYNTAX)?)
}

/// Other firewalls read the unspecified address without a length as any address.
fn parse_rule_prefix(value: &Value) -> Result<IpNet, String> {
    let prefix = parse_prefix_value(value)?;
    if prefix.addr().is_unspecified() && !value.as_text().is_some_and(|text| text.contains('/')) {
        return Err(format!("use {}/0 for any address, or {prefix} for only this one", prefix.addr()));
    }
    Ok(prefix)
}

/// Refuses an IPv4 address or prefix in IPv6 notation, as a dual-stack socket prints it. No IPv4 packet would match it.
///
/// Lists of unroutable IPv6 ranges have `::ffff:0:0/96` and ranges within `::/96`, which mean IPv6 and are accepted.
///
/// # Errors
/// The cause and the fix.
pub fn check_address_family(prefix: IpNet) -> Result<(), String> {
    const IPV4_OFFSET_BITS: u8 = 96;
    let IpNet::V6(prefix) = prefix else { return Ok(()) };
    let address = match (prefix.addr(), prefix.prefix_len()) {
        // The deprecated form `::192.0.2.7`, which must not take in `::1`.
        (address, 128) if address.to_ipv4_mapped().is_none() => address.to_ipv4().filter(|ipv4| ipv4.octets()[0] != 0),
        (address, length) => {
            address.to_ipv4_mapped().filter(|ipv4| length > IPV4_OFFSET_BITS || !ipv4.is_unspecified())
        }
    };
    address.map_or(Ok(()), |address| {
        let length = prefix.prefix_len().checked_sub(IPV4_OFFSET_BITS).unwrap_or(prefix.prefix_len()).min(32);
        Err(format!("this is IPv4 in IPv6 notation, which no IPv4 packet matches; use {address}/{length}"))
    })
}

/// Parses a prefix, or an address as a full-length prefix. The error gives the cause and the fix.
///
/// # Errors
/// Malformed text, or host bits set.
pub fn parse_prefix(text: &str) -> Result<IpNet, String> {
    let prefix = parse_prefix_with_host_bits(text)?;
    if prefix.trunc() != prefix {
        check_address_family(prefix)?;
        let (network, host) = (prefix.trunc(), IpNet::from(prefix.addr()));
        return Err(format!("host bits are set; use {network} for the network or {host} for the single address"));
    }
    Ok(prefix)
}

/// The standard library parses the address because it refuses octets with leading zeros, which
/// other software reads as octal.
pub(crate) fn parse_prefix_with_host_bits(text: &str) -> Result<IpNet, String> {
    let (address, length) = text.split_once('/').map_or((text, None), |(address, length)| (address, Some(length)));
    let address: IpAddr = address.parse().map_err(|_| PREFIX_SYNTAX)?;
    let host = IpNet::from(address);
    let Some(length) = length else { return Ok(host) };
    parse_decimal(length)
        .and_then(|length| IpNet::new(address, length).ok())
        .ok_or_else(|| format!("use a prefix length from 0 to {}", host.max_prefix_len()))
}
