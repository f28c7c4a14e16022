// Package diagnosis tests what health, audit and bench report about real processes.
package diagnosis
