package messagecmd

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fallowmere/hopgate/client"
	"github.com/fallowmere/hopgate/internal/cli/command"
	"github.com/fallowmere/hopgate/internal/routing"
	"github.com/fallowmere/hopgate/ir"
)

type routeOutput struct {
	Path      []string    `json:"path"`
	Protocols []string    `json:"protocols"`
	Floor     ir.Duration `json:"floor_ms"`
}

func newRouteCommand(c *command.Context) *cobra.Command {
	route := &cobra.Command{
		Use:   "route --from A --to B",
		Short: "Show the path that a message would take, without contacting the network",
		Args:  cobra.NoArgs,
	}
	from := addRequiredFlag(route, "from", "source ledger")
	to := addRequiredFlag(route, "to", "destination ledger")
	applicationName := route.Flags().String("app", client.DefaultApplication, "application whose policy applies")
	path := addPathFlag(route.Flags())
	getPolicy := addPolicyFlags(route.Flags())
	route.RunE = func(*cobra.Command, []string) error {
		current, err := c.Directory.LoadRegistry()
		if err != nil {
			return err
		}
		ends, endsErr := current.ResolveLedgers([]string{*from, *to})
		via, pathErr := client.ResolvePath(current, splitList(*path))
		policy, policyErr := client.ResolvePolicy(current, getPolicy())
		if err := cmp.Or(endsErr, pathErr, policyErr); err != nil {
			return err
		}
		request := routing.Request{Source: ends[0], Destination: ends[1], Via: via, Policies: []*ir.Policy{&policy}}
		if application := current.GetApplication(*applicationName); application != nil {
			request.Policies = append(request.Policies, &application.Policy)
		} else if route.Flags().Changed("app") {
			return ir.Errorf(ir.CodeUnknownApplication, "no application is called %q", *applicationName)
		}
		found, refusal := routing.FindPreferred(current, request)
		if refusal != nil {
			return refusal
		}
		output := routeOutput{Path: []string{*from}, Floor: found.Floor}
		text := &strings.Builder{}
		for _, link := range found.Path.Links() {
			profile := current.GetProfile(link)
			output.Path = append(output.Path, profile.To.Name)
			output.Protocols = append(output.Protocols, profile.Link.Protocol)
			fmt.Fprintf(text, " -[%s]-> %s", profile.Link.Protocol, profile.To.Name)
		}
		return c.Print(output, "%s%s\nfloor: %v", *from, text, found.Floor.Std())
	}
	return route
}
