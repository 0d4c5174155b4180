"""`nodelease dashboard`."""

import os
import shlex
import webbrowser

import typer

from nodelease.cli.common import ConfigOption, print_result
from nodelease.cli.connection import open_client
from nodelease.client.config import find_client_config, load_client_config
from nodelease.client.transport import get_address

app = typer.Typer()

NSS_DIRECTORY = "$HOME/.pki/nssdb"


@app.command()
def open_dashboard(config: ConfigOption = None) -> None:
    """Print the dashboard's address and how to trust it, and open it where there is a browser."""
    config_path = find_client_config(config)
    settings = load_client_config(config_path)
    ca_file = settings.ca_file
    with open_client(config_path) as client:
        leader_urls = client.get_overview(with_nodes=False).endpoints[:1]
    # The client's addresses may be aliases or tunnels. Only the leader is known to be up.
    urls = [f"https://{get_address(endpoint)}" for endpoint in settings.endpoints]
    url, *other_urls = sorted(urls, key=lambda url: url not in leader_urls)
    lines = [f"The dashboard is at {url}"]
    if other_urls:
        lines.append(f"The other replicas serve it too: {' '.join(other_urls)}")
    lines.append(f"Sign in with the value of `token` in {config_path}.")
    if ca_file is not None:
        path = shlex.quote(ca_file)
        lines += [
            "A browser needs the cluster's certificate authority, once:",
            f"  Chrome on Linux: mkdir -p {NSS_DIRECTORY} && "
            f"certutil -d sql:{NSS_DIRECTORY} -A -t C,, -n nodelease -i {path}",
            f"  macOS: security add-trusted-cert -p ssl -k login.keychain {path}",
            f"  Firefox: import {ca_file} under Settings, Certificates, Authorities",
        ]
    print_result(
        {"url": url, "other_urls": other_urls, "ca_file": ca_file, "client_config": config_path},
        "\n".join(lines),
    )
    # Without a display, `webbrowser` would start a text browser, which cannot run the page.
    if any(os.environ.get(name) for name in ("BROWSER", "DISPLAY", "WAYLAND_DISPLAY")):
        webbrowser.open(url)
