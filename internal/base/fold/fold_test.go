package fold

import "testing"

func TestTextsThatReadAlikeFoldAlike(t *testing.T) {
	for _, pair := range [][2]string{
		{"St Mary’s  Road ", "st mary's road"}, {"STRASSE", "Straße"}, {"Café", "Cafe\u0301"}, {"cafe", "CAFÉ"},
		{"ΟΔΟΣ", "οδός"}, {"İzmir", "izmir"}, {"Ｆ１３", "f13"}, {"North–South", "north-south"}, {"a\u00a0b", "a b"},
		{"\u200fשלום", "שלום"}, {"Подстанция", "подстанция"},
		{"Søndre", "SONDRE"}, {"Łódź", "lodz"}, {"Đakovo", "dakovo"}, {"Kadıköy", "KADIKÖY"}, {"Ħamrun", "hamrun"}, {"Ǿ", "o"},
		{"Næstved", "naestved"}, {"Œuvre", "oeuvre"}, {"Þórshöfn", "thorshofn"}, {"Suðuroy", "suduroy"}, {"«A−1»", `"a-1"`}, {"Hawaiʻi", "hawai'i"},
	} {
		for i, text := range pair {
			if !NewFinder(text).IsIn([]byte("\xc3" + pair[1-i] + "\x80")) {
				t.Errorf("%q is not found in %q", text, pair[1-i])
			}
		}
	}
}

func TestOtherTextsAreNotFound(t *testing.T) {
	for _, pair := range [][2]string{{"a.*", "abc"}, {"a b", "ab"}, {"变电站", "变压站"}} {
		if NewFinder(pair[0]).IsIn([]byte(pair[1])) {
			t.Errorf("%q is found in %q", pair[0], pair[1])
		}
	}
	if NewFinder(" \u0301\t") != nil {
		t.Error("a text of which nothing counts would be found everywhere")
	}
}
