// Package proto holds the API's schema. The generated code is committed below it.
package proto

//go:generate buf generate
