// This file keeps Go sources inside node_modules out of the main module's "./...".
module github.com/fallowmere/hopgate/internal/explorer/web

go 1.26
