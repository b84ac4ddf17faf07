//! Checks every path argument of every subcommand, so that a new option needs no check of its own.

use std::path::PathBuf;

use anyhow::{Context, Result};
use attestlog_config::check_local_path;
use attestlog_tools::LocationArgument;
use clap::{ArgMatches, Command};

/// Includes the values from the environment. A value parser would not do, because its errors quote the value.
pub fn check_path_arguments(command: &Command, matches: &ArgMatches) -> Result<()> {
    for argument in command.get_arguments() {
        let id = argument.get_id().as_str();
        let name = argument
            .get_long()
            .map_or_else(|| format!("<{}>", id.to_uppercase()), |long| format!("--{long}"));
        let mut paths = matches.try_get_many::<PathBuf>(id).ok().flatten().into_iter().flatten();
        paths.try_for_each(|path| check_local_path(&name, path))?;
        let mut locations = matches.try_get_many::<LocationArgument>(id).ok().flatten().into_iter().flatten();
        locations
            .try_for_each(|location| location.parse().map(drop))
            .with_context(|| format!("{name} is a URL or a path that cannot be used"))?;
    }
    let Some((name, matches)) = matches.subcommand() else { return Ok(()) };
    command.find_subcommand(name).map_or(Ok(()), |subcommand| check_path_arguments(subcommand, matches))
}

#[cfg(test)]
mod tests {
    use std::any::TypeId;

    use clap::{Arg, CommandFactory};

    use crate::Arguments;

    fn list_arguments(command: &clap::Command) -> Vec<&Arg> {
        command.get_arguments().chain(command.get_subcommands().flat_map(list_arguments)).collect()
    }

    #[test]
    fn every_argument_that_names_a_file_has_the_checked_type() {
        let command = Arguments::command();
        let names_file = |argument: &&Arg| {
            let names = argument.get_value_names().unwrap_or_default().iter().map(|name| name.as_str());
            let words = names.chain(argument.get_long()).flat_map(|name| name.split(['-', '_']));
            let file_words = ["dir", "directory", "file", "files", "path", "input", "output", "location"];
            argument.get_action().takes_values()
                && words.map(str::to_lowercase).any(|word| file_words.contains(&word.as_str()))
        };
        let arguments = Vec::from_iter(list_arguments(&command).into_iter().filter(names_file));
        assert!(arguments.len() > 40, "{}", arguments.len());
        for argument in arguments {
            let type_id = argument.get_value_parser().type_id();
            let checked_types = [TypeId::of::<std::path::PathBuf>(), TypeId::of::<super::LocationArgument>()];
            assert!(checked_types.iter().any(|checked| type_id == *checked), "{}", argument.get_id());
        }
    }
}
