package command

import "github.com/spf13/cobra"

// CompleteProcessNames is a cobra.CompletionFunc that offers the names of the network's processes.
func (c *Context) CompleteProcessNames(*cobra.Command, []string, string) (names []string, _ cobra.ShellCompDirective) {
	if current, err := c.Directory.LoadRegistry(); err == nil {
		for _, process := range current.GetAllRecords().Processes {
			names = append(names, process.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
