#!/bin/sh
# `shipped.sh run --parent PID --config FILE` runs the `tidewater` that is installed in $INSTALLED. Today's lab has made the
# validator's folder, anchor and config, so the first start has the last release make them afresh.
set -eu
config=$5
if [ ! -e "$config.founded" ]; then
    sed -i '/^disk_is_never_rolled_back = false/d; /^withhold_upgrade = true/d' "$config"
    rm -rf "$(sed -n 's/^data_dir = "\(.*\)"$/\1/p' "$config")" "$(sed -n 's/^anchors //p' "${config%.toml}.key")"
    "$INSTALLED/tidewater" init --config "$config"
    touch "$config.founded"
fi
exec "$INSTALLED/tidewater" "$@"
