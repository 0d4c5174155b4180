"""`nodelease doctor`."""

import shutil

import typer

from nodelease.cli.common import SiteConfigOption, print_result, print_table
from nodelease.config import load_site_config
from nodelease.deployment.doctor import Finding, check_machine
from nodelease.directory_markers import expect_site_id

app = typer.Typer()


@app.command()
def run_doctor(config_path: SiteConfigOption) -> None:
    """Check this machine's containment, certificates and clock, etcd and Slurm. An error exits with 1."""
    has_site_id = expect_site_id(config := load_site_config(config_path), config_path)
    findings = check_machine(config)
    if not has_site_id and any(each.check == "output_directory" and each.status == "ok" for each in findings):
        detail = f"{config_path} has no site id; copy the one that `site mark-directories` has changed"
        findings.append(Finding("site id", "warning", detail))
    if config.pool is not None and shutil.which("scontrol"):
        from nodelease.integrations.slurm.doctor import check_slurm

        findings += check_slurm(config)
    rows = ((finding.check, finding.status, finding.detail) for finding in findings)
    print_result(findings, lambda: print_table(("CHECK", "STATUS", "DETAIL"), rows))
    if any(finding.status == "error" for finding in findings):
        raise typer.Exit(1)
