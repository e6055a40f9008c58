//! Turns a node's configuration file into flags, so that one parser validates both.

use std::ffi::{OsStr, OsString};
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use toml::{Table, Value};

/// Appends a flag for each key of the `--config` file that neither `arguments` nor the environment sets.
pub fn expand_config_file(mut arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    let is_node = arguments
        .get(1)
        .is_some_and(|command| ["store", "relay", "witness", "agent", "libvirt"].map(OsStr::new).contains(&&**command));
    let path =
        find_value(&arguments, "config").filter(|_| is_node && arguments.get(2).is_none_or(|word| word != "init"));
    let Some(path) = path.map(PathBuf::from) else { return Ok(arguments) };
    let read_flags = || {
        let mut flags = Vec::new();
        for (key, value) in std::fs::read_to_string(&path)?.parse::<Table>()? {
            let name = key.replace('_', "-");
            if find_value(&arguments, &name).is_none() {
                append_flags(&mut flags, &name, &value)?;
            }
        }
        anyhow::Ok(flags)
    };
    let flags = read_flags().with_context(|| format!("cannot read the configuration file {}", path.display()))?;
    arguments.extend(flags.into_iter().map(OsString::from));
    Ok(arguments)
}

/// Returns the value that `arguments` or the environment gives the flag `name`.
fn find_value(arguments: &[OsString], name: &str) -> Option<OsString> {
    let flag = format!("--{name}");
    let from_arguments =
        arguments.iter().enumerate().find_map(|(index, argument)| match argument.to_str()?.strip_prefix(&flag)? {
            "" => Some(arguments.get(index + 1).cloned().unwrap_or_default()),
            rest => rest.strip_prefix('=').map(OsString::from),
        });
    from_arguments.or_else(|| std::env::var_os(format!("EPOCHWALL_{}", name.replace('-', "_").to_uppercase())))
}

fn append_flags(flags: &mut Vec<String>, name: &str, value: &Value) -> Result<()> {
    match value {
        Value::String(text) => flags.push(format!("--{name}={text}")),
        Value::Integer(number) => flags.push(format!("--{name}={number}")),
        Value::Float(number) => flags.push(format!("--{name}={number}")),
        Value::Boolean(is_set) => flags.extend(is_set.then(|| format!("--{name}"))),
        Value::Array(values) => values.iter().try_for_each(|value| append_flags(flags, name, value))?,
        Value::Datetime(_) | Value::Table(_) => bail!("{name} is a {}; expected a flag's value", value.type_str()),
    }
    Ok(())
}
