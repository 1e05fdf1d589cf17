package chaos

// reissueMachines does as an operator whose steward machines have all lost the plan, and can get it from nobody.
func (t *trial) reissueMachines() {
	if !t.calm || !t.MachinesLackThePlan() {
		return
	}
	for _, m := range t.Machines {
		if t.Plan().Nodes[m.ID].StewardMachine && m.Running() {
			t.Logf("an operator gives %v a folder with the newest plan", m)
			t.Reissue(m.ID)
			m.Kill()
			t.start(m.ID)
		}
	}
}
