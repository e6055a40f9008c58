//! `epochwall bench pipeline`: times the production packet workers on a synthetic stream.

use epochwall_datapath::benchmark::PipelineBenchmark;
use serde_json::{Map, Value};

#[derive(clap::Args)]
pub struct PipelineArgs {
    #[command(flatten)]
    benchmark: PipelineBenchmark,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn run_benchmark(args: &PipelineArgs) -> anyhow::Result<()> {
    let report = args.benchmark.run()?;
    if args.json {
        println!("{}", Value::from(report));
    } else {
        print_figures(&report, 0);
    }
    Ok(())
}

fn print_figures(figures: &Map<String, Value>, indent: usize) {
    for (name, value) in figures {
        match value {
            Value::Object(summary) if summary.contains_key("p50") => {
                let columns = ["min", "p50", "p99", "max"].map(|column| format!("{column} {}", summary[column]));
                println!("{:indent$}{name:28} {}", "", columns.join("  "));
            }
            Value::Object(nested) => {
                println!("{:indent$}{name}", "");
                print_figures(nested, indent + 2);
            }
            number => println!("{:indent$}{name:28} {number}", ""),
        }
    }
}
