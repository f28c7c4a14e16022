#!/bin/sh
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs Python 3 and 100 ports. MODE=reboot (default) or finality.
exec python3 -B "$(dirname "$0")/unchecked.py" "$1" "$2/case-$$" "$3"
