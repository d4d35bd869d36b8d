package study

import "testing"

func TestABlackStartKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	outcomes, err := Sweep(t.Context(), Trials([]string{"black-start"}, []int{200}, 1, 1), 1<<30, func(Outcome) {})
	if err != nil {
		t.Fatal(err)
	}
	if verdict := outcomes[0].Report; !verdict.OK {
		t.Error(verdict.Summary())
	}
}
