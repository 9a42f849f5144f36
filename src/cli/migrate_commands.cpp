#include "cli/commands.h"
#include "cli/node_options.h"
#include "cli/response_text.h"
#include "common/error.h"
#include "migration/migration.h"

namespace tickwire {
namespace {

struct MigrateArguments {
  NodeOptions options;
  MigrationOptions migration;
  bool imports_only_ids = false;
  bool is_standalone = false;
  bool prints_json = false;
};

Result<MigrationSummary> run_migration(const MigrateArguments& arguments) {
  if (arguments.migration.etcd_dump_file.empty() != arguments.is_standalone) {
    return Status(StatusCode::kInvalidArgument, "pass either --etcd-dump FILE or --standalone");
  }
  if (arguments.migration.directories.empty() != arguments.imports_only_ids) {
    return Status(StatusCode::kInvalidArgument, "pass either data directories or --ids-only");
  }
  const Result<StoreOptions> options = arguments.options.load_store_options();
  TICKWIRE_RETURN_IF_ERROR(options);
  StoreClient client(*options);
  return migrate_cluster(arguments.migration,
                         [&](StoreRequest request) { return client.execute(std::move(request)); });
}

void print_summary(const MigrationSummary& summary, bool prints_json) {
  if (prints_json) {
    fmt::print("{}\n", format_json({{"match_count", summary.match_count},
                                    {"acknowledged_count", summary.acknowledged_count},
                                    {"result_count", summary.result_count},
                                    {"incomplete_results", summary.incomplete_results},
                                    {"warnings", summary.warnings}},
                                   2));
    return;
  }
  for (const std::string& line : summary.warnings) {
    fmt::print("warning: {}\n", line);
  }
  for (const std::string& line : summary.incomplete_results) {
    fmt::print("incomplete: {}\n", line);
  }
  fmt::print("matches: {}, acknowledged: {}, whole results: {}, incomplete results: {}\n",
             summary.match_count, summary.acknowledged_count, summary.result_count,
             summary.incomplete_results.size());
}

}  // namespace

void add_migrate_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<MigrateArguments>();
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "migrate", "Import the data of release 0.2.0, 0.3.0 or 0.4.0",
      [arguments] {
        const Result<MigrationSummary> summary = run_migration(*arguments);
        if (!summary.is_ok()) {
          return report_status(summary.get_status());
        }
        print_summary(*summary, arguments->prints_json);
        return summary->incomplete_results.empty() ? kExitSuccess : kExitFailure;
      });
  command.footer(
      "Changes no source file, and can be repeated. Exits with 1 while the store lacks data of an\n"
      "unacknowledged result, as it does until the last node's directory is imported.\n\n"
      "Example: etcdctl get --prefix /tickwire/ --write-out json > etcd.json\n"
      "         tickwire migrate --config node.toml --etcd-dump etcd.json /var/lib/tickwire");
  MigrationOptions& migration = arguments->migration;
  command.add_option("directories", migration.directories,
                     "Data directories of stopped nodes, or a directory above them");
  CLI::Option* const dump =
      command.add_option("--etcd-dump", migration.etcd_dump_file, "The old cluster's keys as JSON")
          ->type_name("FILE");
  command.add_option("--etcd-key-prefix", migration.etcd_key_prefix, "Its etcd.key_prefix")
      ->capture_default_str();
  command
      .add_flag("--ids-only", arguments->imports_only_ids,
                "Only reserve the match ids, while the old cluster runs")
      ->needs(dump);
  command.add_flag("--standalone", arguments->is_standalone,
                   "The directory is of a standalone node, which has no etcd");
  command.add_flag("--json", arguments->prints_json, "Print the summary as JSON");
  arguments->options.add_store_options(command);
}

}  // namespace tickwire
