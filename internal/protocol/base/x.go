package base
import ("os";"strconv")
var x,_=strconv.Atoi(os.Getenv("X"))
func X(b int)bool{return x&b!=0}
