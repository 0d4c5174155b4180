"""How a command names its container. The agent puts the site's launcher in its place."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from nodelease.protocol.errors import InvalidInputError
from nodelease.protocol.message import Command

CONTAINER_VARIABLE = "NODELEASE_CONTAINER"  # Its value is the image.
# It is no program, so an agent without a launcher fails the command instead of running it on the host.
LAUNCHER_PLACEHOLDER = "nodelease-container-launcher"

# It is one argument of the launcher, and no option.
Image = Annotated[str, Meta(max_length=4095, pattern=r"\A[^\x00-\x20-][^\x00]*\Z")]


def create_missing_launcher_error(parameter: str, image: str) -> InvalidInputError:
    return InvalidInputError(f"${parameter} needs [container] command in site.toml", **{parameter: image})


def is_image_path(image: str) -> bool:
    """A launcher may take any other value for a URI, or for a name in a registry."""
    return image.startswith(("/", "./", "../")) or (image.endswith(".sif") and ":" not in image)


def mark_container(command: Command, image: str, program_index: int = 0) -> Command:
    argv = (*command.argv[:program_index], LAUNCHER_PLACEHOLDER, *command.argv[program_index:])
    return replace(command, argv=argv, environment=command.environment | {CONTAINER_VARIABLE: image})


def insert_launcher(command: Command, template: tuple[str, ...], run_directory: str) -> Command:
    """`template` is the site's `[container] command`."""
    if LAUNCHER_PLACEHOLDER not in command.argv or CONTAINER_VARIABLE not in command.environment:
        return command
    values = {
        "image": command.environment[CONTAINER_VARIABLE],
        "working_directory": command.working_directory,
        "run_directory": run_directory,
    }
    index = command.argv.index(LAUNCHER_PLACEHOLDER)
    launcher = (argument.format_map(values) for argument in template)
    return replace(command, argv=(*command.argv[:index], *launcher, *command.argv[index + 1 :]))
