# Source this from a script whose tests start commands under other accounts. Their Python and their TMPDIR must be
# in a directory outside /tmp that every account can enter.

# Installs the requirement $1 into "$work_directory/venv", which is deleted when the script exits.
create_public_environment() {
    umask 022
    work_directory=$(mktemp -d /var/lib/nodelease.XXXX)
    trap 'rm -rf --one-file-system "$work_directory"' EXIT
    chmod 755 "$work_directory"
    mkdir -m 1777 "$work_directory/t"
    /usr/bin/python3 -m venv "$work_directory/venv"
    "$work_directory/venv/bin/pip" install --quiet --disable-pip-version-check "$1"
    export TMPDIR=$work_directory/t
}
