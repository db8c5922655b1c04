package app

// RepairLegacyWith has a chain that began under release 0.1.0 run the migration of another application once, when the
// network switches to version 3 of its rules. Like View.Legacy, it is only for code that has changed without a new version.
func (a *Application) RepairLegacyWith(other *Application) { a.repair = other.migration }

// Repair is Migration for those steps.
func (a *Application) Repair() []MigrationStep { return a.repair }
