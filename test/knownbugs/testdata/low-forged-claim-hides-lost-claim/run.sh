#!/bin/bash
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs HOPGATE_SOURCE and 80 ports. Exit 0: holds; 1: fails; 2: the set-up failed.
[ $# = 3 ] && [ -d "$HOPGATE_SOURCE" ] || { echo "usage: HOPGATE_SOURCE=DIR $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
exec python3 -B "$(dirname "$0")/scenario.py" "$@"
