//! Keeps a shell's variables, which may be about another cluster, from outranking a tool's flags.

use clap::parser::ValueSource;
use clap::{ArgMatches, CommandFactory, FromArgMatches};

use crate::Command;

/// The tools that open a log themselves.
const TOOLS: [&str; 3] = ["backup", "restore", "upgrade"];
/// With one of these, the log is on Kafka only if a flag says so too. So it is for `up`.
const NAMING_A_CLUSTER: [&str; 3] = ["dir", "log", "log_dir"];
const ABOUT_KAFKA: [&str; 2] = ["kafka", "kafka_prefix"];

/// The command that this process was given. Exits if there is none.
pub fn parse() -> Command {
    let mut matches = Command::command().get_matches();
    if let Some((tool, flags)) = matches.subcommand()
        && TOOLS.contains(&tool)
        && NAMING_A_CLUSTER.iter().any(|it| is_flag(flags, it))
    {
        let without_variables = |tool| {
            let hide = |tool: clap::Command, id| tool.mut_arg(id, |it| it.env(None));
            ABOUT_KAFKA.iter().fold(tool, hide)
        };
        let parser = Command::command().mut_subcommand(tool, without_variables);
        matches = parser.get_matches();
    }
    Command::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
}

fn is_flag(flags: &ArgMatches, id: &str) -> bool {
    flags.ids().any(|it| it == id) && flags.value_source(id) == Some(ValueSource::CommandLine)
}
