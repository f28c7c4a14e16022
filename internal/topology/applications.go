package topology

import "github.com/fallowmere/hopgate/app"

// SetApplications deploys the newest version of each of applications.
func (o *Options) SetApplications(applications []app.Application) {
	o.Applications, o.HandlerOnlyApplications, o.ApplicationVersions = nil, nil, map[string]uint32{}
	for _, application := range applications {
		o.Applications = append(o.Applications, application.Name())
		if _, isSendable := application.(app.ClientSendable); !isSendable {
			o.HandlerOnlyApplications = append(o.HandlerOnlyApplications, application.Name())
		}
		if version := app.GetVersion(application).Number; version > 1 {
			o.ApplicationVersions[application.Name()] = version
		}
	}
}
