// Command sbom writes a CycloneDX bill of materials from what the linker has recorded in some builds of the program.
//
//	sbom VERSION PROGRAM... > BILL.cdx.json
package main

import (
	"cmp"
	"debug/buildinfo"
	"log"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	cyclonedx "github.com/CycloneDX/cyclonedx-go"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: sbom VERSION PROGRAM...")
	}
	if err := write(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func component(kind cyclonedx.ComponentType, module, version string) cyclonedx.Component {
	name := "pkg:golang/" + module + "@" + url.QueryEscape(version)
	return cyclonedx.Component{BOMRef: name, PackageURL: name, Type: kind, Name: module, Version: version}
}

func write(version string, programs []string) error {
	bill, libraries := cyclonedx.NewBOM(), map[string]cyclonedx.Component{}
	for _, program := range programs {
		info, err := buildinfo.ReadFile(program)
		if err != nil {
			return err
		}
		bill.Metadata = &cyclonedx.Metadata{Component: new(component(cyclonedx.ComponentTypeApplication, info.Main.Path, version))}
		libraries["stdlib"] = component(cyclonedx.ComponentTypeLibrary, "stdlib", strings.TrimPrefix(info.GoVersion, "go"))
		for _, module := range info.Deps {
			module = cmp.Or(module.Replace, module)
			libraries[module.Path] = component(cyclonedx.ComponentTypeLibrary, module.Path, module.Version)
		}
	}
	var components []cyclonedx.Component
	var names []string
	for _, module := range slices.Sorted(maps.Keys(libraries)) {
		components, names = append(components, libraries[module]), append(names, libraries[module].BOMRef)
	}
	bill.Components, bill.Dependencies = &components, &[]cyclonedx.Dependency{{Ref: bill.Metadata.Component.BOMRef, Dependencies: &names}}
	return cyclonedx.NewBOMEncoder(os.Stdout, cyclonedx.BOMFileFormatJSON).SetPretty(true).EncodeVersion(bill, cyclonedx.SpecVersion1_6)
}
